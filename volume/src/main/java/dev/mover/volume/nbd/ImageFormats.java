package dev.mover.volume.nbd;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ImmutableList;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;

/** Recognizes the files that contain a disk in another format than a raw image. */
public final class ImageFormats {
  /**
   * The bytes that identify a format.
   *
   * @param offset counted from the end of the file if it is negative
   * @param magic one character for each byte
   * @param remedy a format string for the file's path
   */
  private record Signature(String description, int offset, String magic, String remedy) {}

  private static final String EXTRACTION = "extract the raw image from %s";

  private static final Signature TAR =
      new Signature("a tar archive or an OVA", 257, "ustar", EXTRACTION);
  private static final int TAR_HEADER_BYTES = 512;
  private static final int TAR_CHECKSUM_OFFSET = 148;
  private static final int TAR_CHECKSUM_BYTES = 8;

  private static final ImmutableList<Signature> SIGNATURES =
      ImmutableList.of(
          createDiskSignature("qcow", 0, decodeHex("514649fb00000001")),
          createDiskSignature("qcow2", 0, decodeHex("514649fb")),
          createDiskSignature("qed", 0, "QED\0"),
          createDiskSignature("vmdk", 0, "KDMV"),
          createDiskSignature("vmdk", 0, "COWD"),
          createDiskSignature("vmdk", 0, "# Disk DescriptorFile"),
          createDiskSignature("vdi", 64, decodeHex("7f10dabe")),
          createDiskSignature("vhdx", 0, "vhdxfile"),
          createDiskSignature("vpc", -512, "conectix"),
          createDiskSignature("vpc", 0, "conectix"),
          createDiskSignature("parallels", 0, "WithoutFreeSpace"),
          createDiskSignature("parallels", 0, "WithouFreSpacExt"),
          createDiskSignature("bochs", 0, "Bochs Virtual HD Image"),
          createDiskSignature("cloop", 0, "#!/bin/sh\n#V2.0 Format"),
          createDiskSignature("dmg", -512, "koly"),
          createCompressedSignature("gzip", "1f8b08"),
          createCompressedSignature("xz", "fd377a585a00"),
          createCompressedSignature("zstd", "28b52ffd"),
          createCompressedSignature("zstd", "502a4d18"), // The skippable frame of pzstd.
          createCompressedSignature("lz4", "04224d18"),
          createCompressedSignature("lz4", "02214c18"),
          createCompressedSignature("lzma", "5d0000"),
          createCompressedSignature("lzop", "894c5a4f000d0a1a0a"),
          createCompressedSignature("lzip", "4c5a495001"),
          new Signature("compress data", 0, decodeHex("1f9d90"), "run 'gzip -dc %s > disk.raw'"),
          new Signature("a cpio archive", 0, "07070", EXTRACTION),
          new Signature("bzip2 data", 4, "1AY&SY", "run 'bzip2 -dc %s > disk.raw'"),
          TAR,
          new Signature("a zip archive", 0, "PK\3\4", EXTRACTION),
          new Signature("a 7z archive", 0, decodeHex("377abcaf271c"), EXTRACTION),
          new Signature("a RAR archive", 0, "Rar!\32\7", EXTRACTION),
          new Signature(
              "an Android sparse image", 0, decodeHex("3aff26ed"), "run 'simg2img %s disk.raw'"),
          new Signature("a Partclone image", 0, "partclone-image", EXTRACTION),
          new Signature("an ntfsclone image", 0, "\0ntfsclone-image", EXTRACTION));

  private ImageFormats() {}

  /** Throws, with the command that converts it, if {@code image} has a known other format. */
  public static void checkIsRaw(Path image) throws IOException {
    try (SparseFile file = SparseFile.open(image, SparseFile.Mode.READ_ONLY)) {
      for (Signature signature : SIGNATURES) {
        if (hasSignature(file, signature) || (signature.equals(TAR) && hasTarChecksum(file))) {
          throw new IOException(
              "%s is %s, not a raw image; %s and import the result, or pass --format raw if the disk itself holds these bytes"
                  .formatted(image, signature.description, signature.remedy.formatted(image)));
        }
      }
    }
  }

  private static boolean hasSignature(SparseFile file, Signature signature) throws IOException {
    long sizeBytes = file.getSizeBytes();
    long offset = signature.offset < 0 ? sizeBytes + signature.offset : signature.offset;
    int length = signature.magic.length();
    return offset >= 0
        && offset + length <= sizeBytes
        && new String(file.read(offset, length), ISO_8859_1).equals(signature.magic);
  }

  /** The oldest tar format has no magic number. */
  private static boolean hasTarChecksum(SparseFile file) throws IOException {
    if (file.getSizeBytes() < TAR_HEADER_BYTES) {
      return false;
    }
    byte[] header = file.read(0, TAR_HEADER_BYTES);
    String field = new String(header, TAR_CHECKSUM_OFFSET, TAR_CHECKSUM_BYTES, ISO_8859_1);
    Arrays.fill(header, TAR_CHECKSUM_OFFSET, TAR_CHECKSUM_OFFSET + TAR_CHECKSUM_BYTES, (byte) ' ');
    int sum = new String(header, ISO_8859_1).chars().sum();
    return field.matches("[ 0]*" + Integer.toOctalString(sum) + "[ \0]+");
  }

  /** {@code format} is the name that qemu-img uses. */
  private static Signature createDiskSignature(String format, int offset, String magic) {
    return new Signature(
        "a " + format + " image",
        offset,
        magic,
        "run 'qemu-img convert -f " + format + " -O raw %s disk.raw'");
  }

  private static Signature createCompressedSignature(String program, String hexMagic) {
    return new Signature(
        program + " data", 0, decodeHex(hexMagic), "run '" + program + " -dc %s > disk.raw'");
  }

  private static String decodeHex(String hex) {
    return new String(HexFormat.of().parseHex(hex), ISO_8859_1);
  }
}
