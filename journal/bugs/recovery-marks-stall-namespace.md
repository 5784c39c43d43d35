# A recovered group's marks stalled its namespace

**Found by** an independent test by a model, as a regression of [rebuild-purges-lost-restoration](rebuild-purges-lost-restoration.md).

**Symptom.** With 6,000 deleted repositories, a group that had been forced under 0.2.0 served no read for 12 and 17 s at its upgrade, against 0.7 s before that fix.

**Cause.** The leader waited for the commit of each mark before it proposed the next.

**Fix.** It proposes up to 512 at once. In one run of the same case on a less loaded machine, the longest gap between reads was 0.7 s.

**Test.** `RecoveryMarkTest`, which times out with one proposal at a time.

**Cost.** None. The wait still grows with the number of closed copies.
