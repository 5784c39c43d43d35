package dev.mover.storage.spi;

import java.nio.file.Path;
import java.util.List;

/**
 * A complete, verified replica that is not yet durable.
 *
 * @param paths its files and directories, without the parent directory
 */
public record UnsyncedReplica(VersionedDigest state, long sizeBytes, List<Path> paths) {}
