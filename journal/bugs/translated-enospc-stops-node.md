# A translated ENOSPC stopped a node

**Found by** an independent test by a model.

**Symptom.** With `LANGUAGE=de`, a directory member on a full disk exited instead of waiting for space.

**Cause.** Four classes recognized system errors by their English text. The launcher sets `LC_ALL=C.UTF-8`, but glibc 2.36 still honors `LANGUAGE`.

**Fix.** `SystemError` names errors by number. The JDK and RocksDB drop the number, so it compares their text with what `strerror` returns for it in the same process.
It ignores the path of a `FileSystemException`, which could contain such a text. Unsetting `LANGUAGE` would have covered only the processes that mover's launchers start.

**Test.** `SystemErrorTest`.
