# A lagging gateway answered for the former owner of a name

**Found by** an independent test by a model.

**Symptom.** On a gateway that was cut off from the directory, a push to a live repository was refused as deleted, and a read-only attach exported a
purged volume.

**Cause.** Reads asked the directory whether a refusal came from a former owner of the name, but pushes did not. The attach ignored the directory's
failure.

**Fix.** A push's refusal stands only if the directory confirms the owner, and otherwise asks for a retry. Without the directory, a read-only attach
first reads from the volume, and asks for a retry if that fails.

**Tests.** `ReusedNameTest`.

**Cost.** One directory lookup for a push to a deleted repository with a token for all resources. Without the directory, a read-only attach with such
a token needs the volume's namespace.
