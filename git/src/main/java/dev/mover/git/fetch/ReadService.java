package dev.mover.git.fetch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mover.git.pack.ObjectReader;
import dev.mover.git.proto.ReadHeader;
import dev.mover.git.refs.RefState;
import dev.mover.git.wire.GitRequests;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.eclipse.jgit.errors.CorruptObjectException;

/** Serves one read, as stateless smart HTTP defines it, from one state of a repository. */
public final class ReadService {
  private final RefState state;
  private final ObjectReader reader;

  public ReadService(RefState state, ObjectReader reader) {
    this.state = state;
    this.reader = reader;
  }

  /** Answers a request that {@link dev.mover.git.wire.GitRequests} encoded. */
  public void serveRead(InputStream request, OutputStream response) throws IOException {
    InputStream input = new BufferedInputStream(request, 1024);
    ReadHeader header = GitRequests.parseHeader(input, ReadHeader.parser());
    boolean version2 = header.getProtocolVersion() == 2;
    PacketOutput output = new PacketOutput(response);
    RefAdvertiser advertiser = new RefAdvertiser(state, reader, output);
    switch (header.getOperation()) {
      case ADVERTISE_RECEIVE_PACK -> advertiser.advertiseReceivePack();
      case ADVERTISE_UPLOAD_PACK -> {
        if (version2) {
          advertiser.advertiseCommands();
        } else {
          advertiser.advertiseUploadPack();
        }
      }
      case UPLOAD_PACK -> serveUploadPack(version2, input, advertiser, output);
      case GET_HEAD -> response.write(state.headTarget().getBytes(ISO_8859_1));
      case OPERATION_UNSPECIFIED, UNRECOGNIZED ->
          throw new InvalidRequestException("unknown read operation " + header.getOperationValue());
    }
    output.drainBuffer();
  }

  private void serveUploadPack(
      boolean version2, InputStream input, RefAdvertiser advertiser, PacketOutput output)
      throws IOException {
    RequestLines lines = new RequestLines(input, reader.getMemory());
    try {
      if (!version2) {
        new FetchResponder(FetchRequest.parseVersion0(lines), state, reader, output)
            .respondVersion0();
        return;
      }
      String command = lines.readCommand();
      switch (command) {
        case "" -> {}
        case "ls-refs" -> advertiser.listRefs(lines);
        case "fetch" ->
            new FetchResponder(FetchRequest.parseVersion2(lines), state, reader, output)
                .respondVersion2();
        default -> throw RequestLines.createUnexpectedLineError("command=" + command);
      }
    } catch (FetchRefusedException e) {
      output.writeLine("ERR upload-pack: " + e.getMessage());
    } catch (CorruptObjectException e) {
      throw new CorruptCopyException("a stored object is malformed: " + e.getMessage(), e);
    }
  }
}
