# A superseded run has its own outcome

## Problem

A fence of a key stops the runs that began before it. Release 0.4.0 reported that as uncertain, and the manual tells a worker to resolve an uncertain outcome. The resolve fences the key
again, which supersedes the other worker's run. Two workers of one job could do that without end: in `OverlappingWorkersTest`, none of 20 runs committed.

## Options

| Option | Result |
|---|---|
| Advise against the resolve in the message (0.4.0) | Programs act on the exception's type |
| A plain error | It would be untrue: a worker reports a failed job after a plain error, and another run can still commit the job |
| A resolve that does not fence again | A resolve would no longer be final for the runs that began after the first fence |
| A separate exception and exit code | Chosen. In the same test, one run is superseded and the next commits |

## The argument for R10 and R11

The new outcome says that no attempt of this run had or will have an effect.

- **Copies of the request.** The leader checks for a committed key first, so no copy had applied at the answer. A fence only advances, so every later copy is superseded too.
- **Exemptions.** A later fence can exempt the owner of a transaction. If only its start time had superseded a commit, nothing was recorded, and a delayed copy could then pass. That was harmless
  while the outcome was uncertain. A superseded commit now fences its transaction's sequence, as a refused one does.
- **Earlier attempts of the run.** One may have had no key, or another position. So the outcome stays uncertain if an earlier attempt is uncertain or pending. An attempt that met an unrecorded conflict is covered
  only if the run has one key, because all its attempts then have one position. Python's runs always have one key, position and id.
- **Other steps.** A job whose own mutation has applied does not pass on the exception of another job. A resume that has replaced the owner stays uncertain.

The leader also used `SUPERSEDED` for a cancelled request id that an open transaction can still commit. Running the job again does not help there, and a resolve does, so that case has the new code `REQUEST_ID_IN_USE`.

Inside the client, the outcome class `NOT_ADMITTED` marks a proven supersession. Every path that makes a failure uncertain replaces the class, so a path that was overlooked errs towards "uncertain".

Three rule mutations cover the exemption, the earlier attempt and the other job. The history checker reports any effect of a superseded run, in the simulation and in the fault tests.

The change added 142 lines of product code and deleted 37.
