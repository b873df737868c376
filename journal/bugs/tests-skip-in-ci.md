# Tests could be skipped unnoticed in CI

**Found by** a reading of the tests.

**Symptom and cause.** The tests of full and mounted disks, mixed releases, `syncfs`, the packet filter and symbolic links called `t.Skip` when their setup failed, so CI passed without them.

**Fix.** They call `testassert.SkipOutsideCI`, which fails the test if `CI` is `true`. The remaining skips depend only on the operating system or on a flag.
`TestMissingPrerequisiteFailsOnlyInCI` shows both outcomes.
