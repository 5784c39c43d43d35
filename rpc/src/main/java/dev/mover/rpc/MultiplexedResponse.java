package dev.mover.rpc;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The result of a multiplexed call.
 *
 * @param body null if it exceeded {@code RpcClient.MAX_MULTIPLEXED_BODY_BYTES} or was produced
 *     slowly, in which case the caller may repeat the request with {@code RpcClient.open}
 */
public record MultiplexedResponse<R>(R message, @Nullable ByteString body) {}
