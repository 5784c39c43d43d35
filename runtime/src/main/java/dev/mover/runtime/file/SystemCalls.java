package dev.mover.runtime.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.URLDecoder;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * The system calls of 64-bit Linux that the JDK lacks. Each returns its result, or {@code -errno}.
 */
public final class SystemCalls {
  private static final boolean IS_ARM = "aarch64".equals(System.getProperty("os.arch"));

  public static final int O_RDONLY = 0;
  public static final int O_RDWR = 2;
  public static final int O_CREAT = 0x40;
  public static final int O_DIRECT = IS_ARM ? 0x10000 : 0x4000;
  static final int O_DIRECTORY = IS_ARM ? 0x4000 : 0x10000;
  static final int O_NOFOLLOW = IS_ARM ? 0x8000 : 0x20000;
  public static final int SEEK_END = 2;
  public static final int SEEK_DATA = 3;
  public static final int SEEK_HOLE = 4;
  public static final int POSIX_FADV_RANDOM = 1;
  public static final int POSIX_FADV_WILLNEED = 3;
  public static final int POSIX_FADV_DONTNEED = 4;
  public static final int MADV_DONTNEED = 4;
  public static final int MADV_HUGEPAGE = 14;
  public static final int MADV_POPULATE_WRITE = 23;
  public static final int ENOENT = 2;
  static final int EAGAIN = 11;
  public static final int ENXIO = 6;

  private static final int EINTR = 4;
  static final int ENOTDIR = 20;
  static final int ENOTEMPTY = 39;
  private static final int O_CLOEXEC = 0x80000;
  private static final int OWNER_READ_WRITE = 0x180;
  private static final int PUNCH_HOLE_KEEP_SIZE = 3;
  private static final int SYNC_FILE_RANGE_WRITE = 2;

  // The C library has no functions for these calls before glibc 2.41; see sched_setattr(2).
  private static final long SYS_SCHED_SETATTR = IS_ARM ? 274 : 314;
  private static final long SYS_SCHED_GETATTR = IS_ARM ? 275 : 315;
  private static final long SYS_GETDENTS64 = IS_ARM ? 61 : 217;
  private static final long SCHED_ATTR_BYTES = 48;
  private static final long SCHED_NICE_OFFSET = 16;
  private static final long SCHED_RUNTIME_OFFSET = 24;

  // See statx(2), whose structure is the same on every architecture.
  static final int AT_FDCWD = -100;
  private static final int AT_SYMLINK_NOFOLLOW = 0x100;
  private static final int STATX_BASIC_STATS = 0x7ff;
  private static final int STATX_BLOCKS = 0x400;
  static final long STATX_BYTES = 256;
  private static final long STATX_BLOCKS_OFFSET = 48;
  private static final long STATX_BLOCK_BYTES = 512;

  private static final Linker LINKER = Linker.nativeLinker();
  private static final Linker.Option ERRNO = Linker.Option.captureCallState("errno");
  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  private static final FunctionDescriptor TRANSFER =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT),
          ERRNO,
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle READLINK =
      linkFunction(
          "readlink", FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG), ERRNO);
  private static final MethodHandle UNLINK =
      linkFunction("unlink", FunctionDescriptor.of(JAVA_INT, ADDRESS), ERRNO);
  private static final MethodHandle RMDIR =
      linkFunction("rmdir", FunctionDescriptor.of(JAVA_INT, ADDRESS), ERRNO);
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle PREAD = linkFunction("pread", TRANSFER, ERRNO);
  private static final MethodHandle PWRITE = linkFunction("pwrite", TRANSFER, ERRNO);
  private static final MethodHandle LSEEK =
      linkFunction("lseek", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT), ERRNO);
  private static final MethodHandle FTRUNCATE =
      linkFunction("ftruncate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG), ERRNO);
  private static final MethodHandle FALLOCATE =
      linkFunction(
          "fallocate",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG),
          ERRNO);
  private static final MethodHandle FSYNC =
      linkFunction("fsync", FunctionDescriptor.of(JAVA_INT, JAVA_INT), ERRNO);
  private static final MethodHandle SYNCFS =
      linkFunction("syncfs", FunctionDescriptor.of(JAVA_INT, JAVA_INT), ERRNO);
  private static final MethodHandle SYNC_FILE_RANGE =
      linkFunction(
          "sync_file_range",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT),
          ERRNO);
  private static final MethodHandle FADVISE =
      linkFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FCNTL =
      linkFunction(
          "fcntl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
          ERRNO,
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT), ERRNO);
  private static final MethodHandle STATVFS =
      linkFunction("statvfs", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS), ERRNO);
  private static final MethodHandle STATX =
      linkFunction(
          "statx",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS),
          ERRNO);
  private static final MethodHandle SYSCALL =
      linkFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
          ERRNO,
          Linker.Option.firstVariadicArg(1));
  private static final MethodHandle STRERROR =
      linkFunction("strerror", FunctionDescriptor.of(JAVA_LONG, JAVA_INT));

  @FunctionalInterface
  private interface Invocation {
    long invoke(MemorySegment callState) throws Throwable;
  }

  private SystemCalls() {}

  public static int open(Path path, int flags) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = encodePath(path, arena);
      return (int)
          invokeFunction(
              state -> (int) OPEN.invokeExact(state, name, flags | O_CLOEXEC, OWNER_READ_WRITE));
    }
  }

  /** Reads and discards the first byte of a symbolic link. Any other file gives EINVAL. */
  static long probeLink(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = encodePath(path, arena);
      MemorySegment target = arena.allocate(1);
      return invokeFunction(
          state -> (long) READLINK.invokeExact(state, name, target, target.byteSize()));
    }
  }

  /** Unlike {@link java.nio.file.Files#delete}, this and {@link #rmdir} need no {@code lstat}. */
  static long unlink(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = encodePath(path, arena);
      return invokeFunction(state -> (int) UNLINK.invokeExact(state, name));
    }
  }

  static long rmdir(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = encodePath(path, arena);
      return invokeFunction(state -> (int) RMDIR.invokeExact(state, name));
    }
  }

  /** Linux releases the descriptor even if the call fails, so it is never repeated. */
  public static void close(int descriptor) {
    invokeFunction(_ -> Math.max(0, (int) CLOSE.invokeExact(descriptor)));
  }

  public static long pread(int descriptor, MemorySegment buffer, long offset) {
    return invokeFunction(
        state -> (long) PREAD.invokeExact(state, descriptor, buffer, buffer.byteSize(), offset));
  }

  public static long pwrite(int descriptor, MemorySegment buffer, long offset) {
    return invokeFunction(
        state -> (long) PWRITE.invokeExact(state, descriptor, buffer, buffer.byteSize(), offset));
  }

  public static long lseek(int descriptor, long offset, int whence) {
    return invokeFunction(state -> (long) LSEEK.invokeExact(state, descriptor, offset, whence));
  }

  public static long ftruncate(int descriptor, long length) {
    return invokeFunction(state -> (int) FTRUNCATE.invokeExact(state, descriptor, length));
  }

  public static long punchHole(int descriptor, long offset, long length) {
    return invokeFunction(
        state ->
            (int) FALLOCATE.invokeExact(state, descriptor, PUNCH_HOLE_KEEP_SIZE, offset, length));
  }

  public static long fsync(int descriptor) {
    return invokeFunction(state -> (int) FSYNC.invokeExact(state, descriptor));
  }

  public static long syncfs(int descriptor) {
    return invokeFunction(state -> (int) SYNCFS.invokeExact(state, descriptor));
  }

  public static long startWriteback(int descriptor) {
    return invokeFunction(
        state ->
            (int) SYNC_FILE_RANGE.invokeExact(state, descriptor, 0L, 0L, SYNC_FILE_RANGE_WRITE));
  }

  public static long fadvise(int descriptor, long offset, long length, int advice) {
    return -invokeFunction(_ -> (int) FADVISE.invokeExact(descriptor, offset, length, advice));
  }

  static long fcntl(int descriptor, int command, int argument) {
    return invokeFunction(state -> (int) FCNTL.invokeExact(state, descriptor, command, argument));
  }

  public static long madvise(MemorySegment memory, int advice) {
    return invokeFunction(
        state -> (int) MADVISE.invokeExact(state, memory, memory.byteSize(), advice));
  }

  /** Sets a thread's time slice, and keeps its scheduling policy and its nice value. */
  public static long setTimeSlice(long threadId, long sliceNanos) {
    return updateScheduling(
        threadId, attributes -> attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, sliceNanos));
  }

  /** Sets a thread's nice value and its time slice, and keeps its scheduling policy. */
  public static long setNiceValue(long threadId, int niceValue, long sliceNanos) {
    return updateScheduling(
        threadId,
        attributes -> {
          attributes.set(JAVA_INT, SCHED_NICE_OFFSET, niceValue);
          attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, sliceNanos);
        });
  }

  private static long updateScheduling(long threadId, Consumer<MemorySegment> update) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      long result = invokeSyscall(SYS_SCHED_GETATTR, threadId, attributes, SCHED_ATTR_BYTES);
      update.accept(attributes);
      return result < 0 ? result : invokeSyscall(SYS_SCHED_SETATTR, threadId, attributes, 0);
    }
  }

  private static long invokeSyscall(long number, long first, MemorySegment second, long third) {
    return invokeFunction(
        state -> (long) SYSCALL.invokeExact(state, number, first, second, third, 0L));
  }

  /** Returns the bytes that {@code path} occupies on its device, or {@code -errno}. */
  static long readAllocatedBytes(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = encodePath(path, arena);
      MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
      long result =
          invokeFunction(
              state -> (int) STATX.invokeExact(state, AT_FDCWD, name, 0, STATX_BLOCKS, status));
      return result < 0 ? result : status.get(JAVA_LONG, STATX_BLOCKS_OFFSET) * STATX_BLOCK_BYTES;
    }
  }

  /** Fills {@code status} like {@code lstat}, for a {@code name} relative to {@code descriptor}. */
  static long readLinkStatus(int descriptor, MemorySegment name, MemorySegment status) {
    return invokeFunction(
        state ->
            (int)
                STATX.invokeExact(
                    state, descriptor, name, AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS, status));
  }

  /** Returns the length of the next entries that it has put in {@code buffer}, or 0 at the end. */
  static long readDirectory(int descriptor, MemorySegment buffer) {
    return invokeSyscall(SYS_GETDENTS64, descriptor, buffer, buffer.byteSize());
  }

  static int statvfs(Path path, MemorySegment result) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = encodePath(path, arena);
      return (int) invokeFunction(state -> (int) STATVFS.invokeExact(state, name, result));
    }
  }

  /** Throws if {@code result}, which a call on {@code file} returned, is {@code -errno}. */
  static void checkResult(long result, Path file) throws FileSystemException {
    if (result < 0) {
      throw new FileSystemException(file.toString(), null, describeError((int) -result));
    }
  }

  public static String describeError(int errno) {
    long address = invokeFunction(_ -> (long) STRERROR.invokeExact(errno));
    return MemorySegment.ofAddress(address).reinterpret(Integer.MAX_VALUE).getString(0);
  }

  /** A path's string loses bytes that are invalid in the locale. Its URI percent-encodes them. */
  static MemorySegment encodePath(Path path, Arena arena) {
    String name = path.toString();
    if (!CharMatcher.ascii().matchesAllOf(name) || name.indexOf('?') >= 0) {
      // The slash that ends a directory's URI would resolve a symbolic link.
      String encoded = CharMatcher.is('/').trimTrailingFrom(path.toUri().getRawPath());
      name = URLDecoder.decode(encoded.replace("+", "%2B"), ISO_8859_1);
    }
    return arena.allocateFrom(name, ISO_8859_1);
  }

  private static long invokeFunction(Invocation invocation) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      while (true) {
        long result = invocation.invoke(state);
        if (result != -1) {
          return result;
        }
        int errno = state.get(JAVA_INT, ERRNO_OFFSET);
        if (errno != EINTR) {
          return -errno;
        }
      }
    } catch (Throwable e) { // MethodHandle.invokeExact declares Throwable.
      Throwables.throwIfUnchecked(e);
      throw new IllegalStateException("a native call threw a checked exception", e);
    }
  }

  private static MethodHandle linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    return LINKER.downcallHandle(LINKER.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
