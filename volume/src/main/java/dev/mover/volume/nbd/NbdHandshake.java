package dev.mover.volume.nbd;

import static dev.mover.volume.nbd.NbdProtocol.ALLOCATION_CONTEXT;
import static dev.mover.volume.nbd.NbdProtocol.ALLOCATION_CONTEXT_ID;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_CAN_MULTI_CONN;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_FIXED_NEWSTYLE;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_HAS_FLAGS;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_NO_ZEROES;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_READ_ONLY;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_SEND_DF;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_SEND_FAST_ZERO;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_SEND_FLUSH;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_SEND_FUA;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_SEND_TRIM;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_SEND_WRITE_ZEROES;
import static dev.mover.volume.nbd.NbdProtocol.INFO_BLOCK_SIZE;
import static dev.mover.volume.nbd.NbdProtocol.INFO_EXPORT;
import static dev.mover.volume.nbd.NbdProtocol.INIT_MAGIC;
import static dev.mover.volume.nbd.NbdProtocol.MAX_OPTION_BYTES;
import static dev.mover.volume.nbd.NbdProtocol.MAX_PAYLOAD_BYTES;
import static dev.mover.volume.nbd.NbdProtocol.MAX_STRING_BYTES;
import static dev.mover.volume.nbd.NbdProtocol.OPTION_MAGIC;
import static dev.mover.volume.nbd.NbdProtocol.OPTION_REPLY_MAGIC;
import static dev.mover.volume.nbd.NbdProtocol.OPT_ABORT;
import static dev.mover.volume.nbd.NbdProtocol.OPT_EXPORT_NAME;
import static dev.mover.volume.nbd.NbdProtocol.OPT_GO;
import static dev.mover.volume.nbd.NbdProtocol.OPT_INFO;
import static dev.mover.volume.nbd.NbdProtocol.OPT_LIST;
import static dev.mover.volume.nbd.NbdProtocol.OPT_LIST_META_CONTEXT;
import static dev.mover.volume.nbd.NbdProtocol.OPT_SET_META_CONTEXT;
import static dev.mover.volume.nbd.NbdProtocol.OPT_STARTTLS;
import static dev.mover.volume.nbd.NbdProtocol.OPT_STRUCTURED_REPLY;
import static dev.mover.volume.nbd.NbdProtocol.REP_ACK;
import static dev.mover.volume.nbd.NbdProtocol.REP_ERR_INVALID;
import static dev.mover.volume.nbd.NbdProtocol.REP_ERR_POLICY;
import static dev.mover.volume.nbd.NbdProtocol.REP_ERR_TLS_REQD;
import static dev.mover.volume.nbd.NbdProtocol.REP_ERR_UNKNOWN;
import static dev.mover.volume.nbd.NbdProtocol.REP_ERR_UNSUP;
import static dev.mover.volume.nbd.NbdProtocol.REP_INFO;
import static dev.mover.volume.nbd.NbdProtocol.REP_META_CONTEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The server side of one fixed newstyle handshake. */
final class NbdHandshake {
  private static final int MAX_OPTION_COUNT = 64;
  private static final int PREFERRED_BLOCK_BYTES = 4096;
  private static final int EXPORT_NAME_PADDING_BYTES = 124;

  /** Both methods throw if the export is stale or its volume is closed. */
  interface ExportOpener {
    /** Changes nothing, and returns the size that the volume's namespace records. */
    long checkExport(NbdExport export) throws IOException;

    /** Also prepares for I/O, before the client learns that the handshake has succeeded. */
    long openExport(NbdExport export) throws IOException;
  }

  private static final class OptionException extends Exception {
    private static final long serialVersionUID = 1;
    private final int replyType;

    OptionException(int replyType, String message) {
      super(message);
      this.replyType = replyType;
    }
  }

  private final NbdTransport transport;
  private final ExportAuthenticator authenticator;
  private final ExportOpener opener;
  private final RefusalLog refusals;
  private DataInputStream input;
  private DataOutputStream output;
  private boolean omitPadding;
  private boolean structuredReplies;

  /** The export name for which the client selected the allocation context. */
  private @Nullable String contextExportName;

  NbdHandshake(
      NbdTransport transport,
      ExportAuthenticator authenticator,
      ExportOpener opener,
      RefusalLog refusals) {
    this.transport = transport;
    this.input = transport.getInput();
    this.output = transport.getOutput();
    this.authenticator = authenticator;
    this.opener = opener;
    this.refusals = refusals;
  }

  /** Returns when the transmission phase begins, or throws if the connection must be closed. */
  Negotiation negotiateExport() throws IOException {
    exchangeFlags();
    for (int count = 0; count < MAX_OPTION_COUNT; count++) {
      Negotiation negotiation = serveOption();
      output.flush();
      if (negotiation != null) {
        return negotiation;
      }
    }
    throw new ProtocolException("the client sent more than " + MAX_OPTION_COUNT + " options");
  }

  private void exchangeFlags() throws IOException {
    output.writeLong(INIT_MAGIC);
    output.writeLong(OPTION_MAGIC);
    output.writeShort(FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES);
    output.flush();
    int flags = input.readInt();
    if ((flags & ~(FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES)) != 0) {
      throw new ProtocolException("unknown client flags 0x%x".formatted(flags));
    }
    omitPadding = (flags & FLAG_NO_ZEROES) != 0;
  }

  private @Nullable Negotiation serveOption() throws IOException {
    long magic = input.readLong();
    int option = input.readInt();
    int length = input.readInt();
    if (magic != OPTION_MAGIC || length < 0 || length > MAX_PAYLOAD_BYTES) {
      throw new ProtocolException(
          "invalid option header: magic 0x%x, length %d".formatted(magic, length));
    }
    // Every option needs a reply, even an unknown one that is too long to be kept.
    byte[] data = new byte[Math.min(length, MAX_OPTION_BYTES)];
    input.readFully(data);
    input.skipNBytes(length - data.length);
    try {
      return dispatchOption(option, ByteBuffer.wrap(data));
    } catch (BufferUnderflowException e) {
      String message = "the option data is truncated or exceeds " + MAX_OPTION_BYTES + " bytes";
      sendReply(option, REP_ERR_INVALID, message.getBytes(UTF_8));
    } catch (OptionException e) {
      if (option == OPT_EXPORT_NAME) {
        throw new IOException("NBD_OPT_EXPORT_NAME was refused and has no error reply", e);
      }
      sendReply(option, e.replyType, String.valueOf(e.getMessage()).getBytes(UTF_8));
    }
    return null;
  }

  private @Nullable Negotiation dispatchOption(int option, ByteBuffer data)
      throws IOException, OptionException {
    if (transport.isTlsPending() && option != OPT_STARTTLS && option != OPT_ABORT) {
      throw new OptionException(REP_ERR_TLS_REQD, "this server requires TLS; use an nbds:// URI");
    }
    switch (option) {
      case OPT_EXPORT_NAME -> {
        return serveExportName(readString(data, data.remaining()));
      }
      case OPT_GO -> {
        return serveInfo(option, data);
      }
      case OPT_INFO -> serveInfo(option, data);
      case OPT_STRUCTURED_REPLY -> {
        requireEnd(data);
        structuredReplies = true;
        sendAcknowledgement(option);
      }
      case OPT_LIST_META_CONTEXT, OPT_SET_META_CONTEXT -> serveMetaContext(option, data);
      case OPT_ABORT -> {
        sendAcknowledgement(option);
        output.flush();
        throw new EOFException("the client aborted the handshake");
      }
      case OPT_LIST -> throw new OptionException(REP_ERR_POLICY, "exports are not listed");
      case OPT_STARTTLS -> startTls(data);
      default -> throw new OptionException(REP_ERR_UNSUP, "unsupported option " + option);
    }
    return null;
  }

  private void startTls(ByteBuffer data) throws IOException, OptionException {
    requireEnd(data);
    if (transport.isEncrypted()) {
      throw new OptionException(REP_ERR_INVALID, "TLS is already in use");
    }
    if (!transport.isTlsPending()) {
      throw new OptionException(REP_ERR_POLICY, "TLS is not configured");
    }
    sendAcknowledgement(OPT_STARTTLS);
    output.flush();
    transport.startTls();
    input = transport.getInput();
    output = transport.getOutput();
  }

  private Negotiation serveExportName(String name) throws IOException, OptionException {
    Negotiation negotiation = resolveExport(name, OPT_EXPORT_NAME);
    output.writeLong(negotiation.sizeBytes());
    output.writeShort(getTransmissionFlags(negotiation.export()));
    output.write(new byte[omitPadding ? 0 : EXPORT_NAME_PADDING_BYTES]);
    return negotiation;
  }

  private Negotiation serveInfo(int option, ByteBuffer data) throws IOException, OptionException {
    String name = readString(data, data.getInt());
    for (int count = Short.toUnsignedInt(data.getShort()); count > 0; count--) {
      data.getShort(); // The reply is the same whichever information the client requests.
    }
    requireEnd(data);
    Negotiation negotiation = resolveExport(name, option);
    NbdExport export = negotiation.export();
    ByteBuffer exportInfo = ByteBuffer.allocate(12).putShort(INFO_EXPORT);
    exportInfo.putLong(negotiation.sizeBytes()).putShort(getTransmissionFlags(export));
    sendReply(option, REP_INFO, exportInfo.array());
    ByteBuffer blockSizes = ByteBuffer.allocate(14).putShort(INFO_BLOCK_SIZE);
    blockSizes.putInt(1).putInt(PREFERRED_BLOCK_BYTES).putInt(MAX_PAYLOAD_BYTES);
    sendReply(option, REP_INFO, blockSizes.array());
    sendAcknowledgement(option);
    return negotiation;
  }

  private void serveMetaContext(int option, ByteBuffer data) throws IOException, OptionException {
    boolean listing = option == OPT_LIST_META_CONTEXT;
    if (!listing) {
      contextExportName = null;
      if (!structuredReplies) {
        throw new OptionException(REP_ERR_INVALID, "structured replies were not negotiated");
      }
    }
    String name = readString(data, data.getInt());
    long queryCount = Integer.toUnsignedLong(data.getInt());
    boolean matched = listing && queryCount == 0;
    for (long index = 0; index < queryCount; index++) {
      String query = readString(data, data.getInt());
      matched |= query.equals(ALLOCATION_CONTEXT) || (listing && query.equals("base:"));
    }
    requireEnd(data);
    if (matched) {
      ByteBuffer context = ByteBuffer.allocate(4 + ALLOCATION_CONTEXT.length());
      context.putInt(listing ? 0 : ALLOCATION_CONTEXT_ID).put(ALLOCATION_CONTEXT.getBytes(UTF_8));
      sendReply(option, REP_META_CONTEXT, context.array());
      contextExportName = listing ? contextExportName : name;
    }
    sendAcknowledgement(option);
  }

  private Negotiation resolveExport(String name, int option) throws OptionException {
    try {
      NbdExport export =
          authenticator
              .authenticate(name)
              .orElseThrow(
                  () ->
                      refuseExport(
                          RefusalReason.UNAUTHENTICATED,
                          "the export name is invalid, expired or revoked; attach the volume again"));
      long sizeBytes = option == OPT_INFO ? opener.checkExport(export) : opener.openExport(export);
      return new Negotiation(
          name, export, sizeBytes, structuredReplies, name.equals(contextExportName));
    } catch (IOException e) {
      throw refuseExport(RefusalReason.OPEN_FAILED, "cannot open the volume: " + e.getMessage());
    }
  }

  private OptionException refuseExport(RefusalReason reason, String message) {
    refusals.recordRefusal(transport, reason, message);
    return new OptionException(REP_ERR_UNKNOWN, message);
  }

  private short getTransmissionFlags(NbdExport export) {
    int writeFlags = FLAG_SEND_TRIM | FLAG_SEND_WRITE_ZEROES | FLAG_SEND_FAST_ZERO;
    int flags = FLAG_HAS_FLAGS | FLAG_SEND_FLUSH | FLAG_SEND_FUA;
    // ConnectionOrder refuses some writes of a client that multiplexes them over connections.
    flags |= export.readOnly() ? FLAG_READ_ONLY | FLAG_CAN_MULTI_CONN : writeFlags;
    return (short) (structuredReplies ? flags | FLAG_SEND_DF : flags);
  }

  private void sendAcknowledgement(int option) throws IOException {
    sendReply(option, REP_ACK, new byte[0]);
  }

  private void sendReply(int option, int type, byte[] data) throws IOException {
    output.writeLong(OPTION_REPLY_MAGIC);
    output.writeInt(option);
    output.writeInt(type);
    output.writeInt(data.length);
    output.write(data);
  }

  private static String readString(ByteBuffer data, int length) throws OptionException {
    if (length < 0 || length > MAX_STRING_BYTES) {
      throw new OptionException(
          REP_ERR_INVALID, "string length %d is outside 0..%d".formatted(length, MAX_STRING_BYTES));
    }
    byte[] bytes = new byte[length];
    data.get(bytes);
    return new String(bytes, UTF_8);
  }

  private static void requireEnd(ByteBuffer data) throws OptionException {
    if (data.hasRemaining()) {
      throw new OptionException(
          REP_ERR_INVALID, "the option has %d trailing bytes".formatted(data.remaining()));
    }
  }
}
