# `declare-lost` reported a COPIED time that followed lost pushes

**Found by** an independent test by a model.

**Symptom.** After `directory rebuild --lost-namespace`, a repository that was recovered from the destination of an open move had the time of the
rebuild as COPIED. A push that was acknowledged 15 s before that time was missing.

**Cause.** COPIED comes from the move's record. A restored move has only the time of the rebuild and that of its source's Retire, and both follow
the copy's last write. No namespace records an earlier one.

**Fix.** The rebuild gives a resource and its moves the same creation time, so a COPIED time that is not later than the resource's creation comes
from a restored move. The report then has no time, and says that the copy's age is unknown. No stored format changes.

**Tests.** `LossViewTest`.

**Cost.** An old copy from before a rebuild no longer shows the time of its Retire, which was usually close to the true one.
