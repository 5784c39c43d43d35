# A long push to a busy repository failed when its leader was restarted

**Found by** an independent test by a model.

**Symptom.** A push that had been uploading for two minutes was refused with `storage has evicted the receipts`, although it could not have been
applied.

**Cause.** The gateway recorded an unknown outcome for every disconnect, and replayed with the version from the start of the push. The leader had
raised that version, but only in its memory.

**Fix.** Storage reads a body to its end before it commits, so an attempt that fails before then was not applied, and its replay may take the current
version. For a long validation, the reports of progress carry the raised version, and the gateway replays with it.

**Tests.** `RouterTest`. `WriteDeadlineTest.reportOfProgressCarriesTheKnownVersion` fails if the report lacks the version; no test covers the leader's raising of it.

**Cost.** One more field in a report of progress, which older builds ignore.
