package dev.mover.volume.store;

import java.nio.ByteBuffer;

/** Non-zero chunks that a restore has received and verified. Both buffers start at index 0. */
record ReceivedRun(ChunkRange range, ByteBuffer hashes, ByteBuffer data) {}
