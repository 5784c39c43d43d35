# The sweep cannot repeat a lost swap of two names

**Found by** a review by a model of [the repair of a lost rename](bug-rebuild-group-strands-renamed-repository.md).

**Symptom.** After `node rebuild-group` of a directory member that lacked a swap of two repositories' names, both names answer 404. Every sweep reports them.

**Cause.** The sweep renames one repository at a time, and each one's name is held by the other.

**Not fixed.** A rename through a temporary name overwrites the only record of the right name, so a crash in between would lose it. An atomic swap needs a new directory command, which was not attempted.

**Test.** `LaggingSurvivorTest.sweepRepeatsASwapOfNamesThatTheDirectoryLost` is expected to fail.
