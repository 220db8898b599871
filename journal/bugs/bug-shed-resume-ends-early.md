# A shed resume was uncertain before its timeout

**Found by** the simulation, in one of 150 seeds.

**Symptom.** Under overload, `resumeTransaction` threw `UncertainOutcomeException` while it still had time to re-send.

**Cause.** A shed mutation ends early so that its error stays plain. The rollback that ends a resume did so too, although the owner had already been replaced.

**Fix.** A rollback is re-sent until its deadline.

**Test.** `ShedResumeTest` failed before.

**Cost.** A shed rollback fails later, and its last attempt can be uncertain. It may be repeated either way.
