# A large commit restarted until it timed out

**Found by** an independent test of maintenance, with `--sweep-interval 1s`.

**Cause,** as reported. The upload generation was retired during the commit's steps, and the last step asked for a new upload. An upload that took over about 4 s could never succeed either.

**Fix.** The leader retires no generation while it decides a request of it. An upload that arrives too late multiplies the time between retirements by four, up to 30 s. Registering the uploads in the first step was not
tried: an abandoned commit would then have to release them. R14 holds, because only a deletion is deferred.

**Tests.** `SlowUploadTest`.

**Cost.** Unused uploads are deleted later, by the duration of the commit.
