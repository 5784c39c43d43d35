# import-accepts-compressed-files

**Found by** an independent test by a model.

**Symptom.** `volume import` took the output of `pzstd`, `xz --format=lzma` and `tar --format=v7` for raw disks.

**Cause.** Their signatures were missing, and the oldest tar format has none.

**Fix.** They are recognized, as are lzop, lzip, compress, legacy lz4 and cpio. A tar header is recognized by its checksum.

**Test.** Three cases of `ImageFormatsTest.refusesFileThatContainsADisk` fail without the fix; the other new signatures have no
test. The original case passes.

**Cost.** A raw disk that begins with one of these signatures needs `--format raw`.
