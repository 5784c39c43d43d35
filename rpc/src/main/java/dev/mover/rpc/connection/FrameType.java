package dev.mover.rpc.connection;

import java.net.ProtocolException;

/**
 * The frames of a connection. A dedicated connection carries one call at a time:
 *
 * <pre>
 * client: REQUEST DATA* END                       or PING
 * server: ERROR | RESPONSE DATA* (END | ERROR)    or PONG
 * </pre>
 *
 * A multiplexed connection carries one CALL and one REPLY per call, in any order. The server may
 * send KEEPALIVE between any two frames. An UPGRADE in each direction turns a new connection into a
 * bulk stream, which needs feature level 4.
 */
public enum FrameType {
  REQUEST(1),
  RESPONSE(2),
  DATA(3),
  END(4),
  ERROR(5),
  KEEPALIVE(6),
  PING(7),
  PONG(8),
  CALL(9),
  REPLY(10),
  UPGRADE(11),
  CANCEL(12);

  private static final FrameType[] VALUES = values();

  public final byte code;

  FrameType(int code) {
    this.code = (byte) code;
  }

  public static FrameType fromCode(byte code) throws ProtocolException {
    for (FrameType type : VALUES) {
      if (type.code == code) {
        return type;
      }
    }
    throw new ProtocolException("unknown frame type " + code);
  }
}
