package dev.mover.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.mover.runtime.concurrent.PeriodicTask;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.bootstrap.HttpRequester;
import org.apache.hc.core5.http.impl.bootstrap.RequesterBootstrap;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnectionFactory;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.protocol.DefaultHttpProcessor;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.http.protocol.RequestContent;
import org.apache.hc.core5.http.protocol.RequestTargetHost;
import org.apache.hc.core5.io.IOCallback;
import org.apache.hc.core5.io.IOFunction;
import org.apache.hc.core5.pool.PoolConcurrencyPolicy;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PacketLineIn;
import org.eclipse.jgit.transport.PacketLineOut;
import org.eclipse.jgit.transport.SideBandOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A git smart HTTP client (protocol version 0) for one server, with persistent connections. Each
 * method sends one request and never retries, so callers can record exact histories. Thread-safe.
 */
public final class SmartHttpClient implements Closeable {
  private static final int PACKET_LENGTH_BYTES = 4;
  private static final int MAX_CONNECTIONS = 4096;
  private static final int BUFFER_BYTES = 16 << 10;
  private static final Timeout CONNECTION_LIFETIME = Timeout.ofSeconds(20);

  /** The connections that a backlog has opened would otherwise all be closed by later requests. */
  private static final Timeout IDLE_TIMEOUT = Timeout.ofSeconds(5);

  /** The two git services. */
  public enum Service {
    UPLOAD_PACK("git-upload-pack"),
    RECEIVE_PACK("git-receive-pack");

    private final String protocolName;

    Service(String protocolName) {
      this.protocolName = protocolName;
    }
  }

  /** A compare-and-set of one ref. A zero id means that the ref is absent. */
  public record RefCommand(String refName, ObjectId oldId, ObjectId newId) {}

  /** Writes a pack. */
  public interface PackSource {
    void writeTo(OutputStream output) throws IOException;
  }

  /** A pack that is sent with a Content-Length, as git sends a request below http.postBuffer. */
  public record BufferedPack(ByteString content) implements PackSource {
    @Override
    public void writeTo(OutputStream output) throws IOException {
      content.writeTo(output);
    }
  }

  private final HttpHost host;
  private final String authorization;
  private final Timeout timeout;
  private final HttpRequester requester;
  private final PeriodicTask idleEviction;

  /** {@code timeout} limits connecting and each read. */
  public SmartHttpClient(URI serverUrl, String token, Duration timeout) {
    this(serverUrl, token, timeout, null);
  }

  /** A null {@code tlsContext} selects the JVM's default for an https URL. */
  public SmartHttpClient(
      URI serverUrl, String token, Duration timeout, @Nullable SSLContext tlsContext) {
    host = HttpHost.create(serverUrl);
    authorization = formatAuthorization(token);
    this.timeout = Timeout.of(timeout);
    requester =
        RequesterBootstrap.bootstrap()
            .setSslContext(tlsContext)
            // As with git, a small request is one write, without "Expect: 100-continue".
            .setHttpProcessor(
                new DefaultHttpProcessor(RequestContent.INSTANCE, RequestTargetHost.INSTANCE))
            .setConnectionFactory(
                DefaultBHttpClientConnectionFactory.builder()
                    .http1Config(
                        Http1Config.custom()
                            .setBufferSize(BUFFER_BYTES)
                            .setChunkSizeHint(BUFFER_BYTES)
                            .build())
                    .build())
            .setPoolConcurrencyPolicy(PoolConcurrencyPolicy.LAX)
            .setDefaultMaxPerRoute(MAX_CONNECTIONS)
            .setTimeToLive(CONNECTION_LIFETIME)
            .setSocketConfig(
                SocketConfig.custom().setSoTimeout(this.timeout).setTcpNoDelay(true).build())
            .create();
    idleEviction =
        PeriodicTask.start(
            "idle-eviction", Duration.ofSeconds(1), () -> requester.closeIdle(IDLE_TIMEOUT));
  }

  /** Reads the whole ref advertisement, and returns the refs whose names match {@code filter}. */
  public Map<String, ObjectId> listRefs(
      String repository, Service service, Predicate<String> filter) throws IOException {
    String path = "/" + repository + ".git/info/refs?service=" + service.protocolName;
    return sendRequest(
        new BasicClassicHttpRequest("GET", host, path), body -> parseAdvertisement(body, filter));
  }

  /** Lists every ref with protocol version 2, in a chunked request, which a gateway streams. */
  public Map<String, ObjectId> listRefsStreamed(String repository) throws IOException {
    ClassicHttpRequest request =
        createPost(
            repository,
            Service.UPLOAD_PACK,
            /* chunked= */ true,
            body -> body.write("0014command=ls-refs\n0000".getBytes(UTF_8)));
    request.addHeader("Git-Protocol", "version=2");
    return sendRequest(
        request, body -> parseRefs(new PacketLineIn(body), name -> name.startsWith("refs/")));
  }

  /**
   * Returns the reason for each rejected ref; an empty map acknowledges all commands.
   *
   * @throws IOException if no complete report arrived, in which case the outcome is unknown
   */
  public Map<String, String> push(String repository, List<RefCommand> commands, PackSource pack)
      throws IOException {
    return push(repository, commands, pack, /* atomic= */ false);
  }

  /** If {@code atomic}, the server applies all commands or none. */
  public Map<String, String> push(
      String repository, List<RefCommand> commands, PackSource pack, boolean atomic)
      throws IOException {
    return sendRequest(
        createPush(repository, commands, pack, atomic ? " atomic" : ""),
        body -> parseReport(body, commands));
  }

  /**
   * Like {@link #push}, but with a side band, on which the server sends keepalives while it
   * validates the pack. The read timeout therefore does not limit the duration of the push.
   */
  public Map<String, String> pushWithKeepalives(
      String repository, List<RefCommand> commands, PackSource pack) throws IOException {
    return sendRequest(
        createPush(repository, commands, pack, " side-band-64k"),
        body -> {
          ByteString.Output report = ByteString.newOutput();
          var _ = copyDataChannel(body, report);
          return parseReport(report.toByteString().newInput(), commands);
        });
  }

  private ClassicHttpRequest createPush(
      String repository, List<RefCommand> commands, PackSource pack, String extraCapabilities)
      throws IOException {
    return createPost(
        repository,
        Service.RECEIVE_PACK,
        /* chunked= */ !(pack instanceof BufferedPack),
        body -> {
          PacketLineOut lines = new PacketLineOut(body);
          lines.setFlushOnEnd(false);
          String capabilities = "\0report-status" + extraCapabilities;
          for (RefCommand command : commands) {
            lines.writeString(
                command.oldId().name()
                    + " "
                    + command.newId().name()
                    + " "
                    + command.refName()
                    + capabilities);
            capabilities = "";
          }
          lines.end();
          pack.writeTo(body);
        });
  }

  /** Downloads and discards a thin pack of what {@code wantId} adds to {@code haveId}. */
  public void fetch(String repository, ObjectId wantId, ObjectId haveId) throws IOException {
    requestPack(
        repository,
        List.of(wantId),
        haveId,
        " thin-pack",
        /* isShallow= */ false,
        OutputStream.nullOutputStream());
  }

  /** Writes the pack of a clone of {@code wantId} to {@code pack} as it arrives. */
  public void streamPack(String repository, ObjectId wantId, OutputStream pack) throws IOException {
    requestPack(repository, List.of(wantId), ObjectId.zeroId(), "", /* isShallow= */ false, pack);
  }

  /**
   * Returns a self-contained pack of what {@code wantIds} add to {@code haveId}, which may be zero.
   */
  public ByteString fetchPack(String repository, Collection<ObjectId> wantIds, ObjectId haveId)
      throws IOException {
    ByteString.Output pack = ByteString.newOutput();
    requestPack(repository, wantIds, haveId, "", /* isShallow= */ false, pack);
    return pack.toByteString();
  }

  /** Returns the pack of a clone of {@code wantId} with a depth of 1. */
  public ByteString fetchShallowPack(String repository, ObjectId wantId) throws IOException {
    ByteString.Output pack = ByteString.newOutput();
    requestPack(
        repository, List.of(wantId), ObjectId.zeroId(), " shallow", /* isShallow= */ true, pack);
    return pack.toByteString();
  }

  private void requestPack(
      String repository,
      Collection<ObjectId> wantIds,
      ObjectId haveId,
      String extraCapabilities,
      boolean isShallow,
      OutputStream pack)
      throws IOException {
    ClassicHttpRequest request =
        createPost(
            repository,
            Service.UPLOAD_PACK,
            /* chunked= */ false,
            body -> {
              PacketLineOut lines = new PacketLineOut(body);
              lines.setFlushOnEnd(false);
              String capabilities = " side-band-64k ofs-delta no-progress" + extraCapabilities;
              for (ObjectId wantId : wantIds) {
                lines.writeString("want " + wantId.name() + capabilities + "\n");
                capabilities = "";
              }
              if (isShallow) {
                lines.writeString("deepen 1\n");
              }
              lines.end();
              if (!haveId.equals(ObjectId.zeroId())) {
                lines.writeString("have " + haveId.name() + "\n");
              }
              lines.writeString("done\n");
            });
    if (sendRequest(request, body -> copyPack(body, isShallow, pack)) == 0) {
      throw new IOException("the fetch response has no pack");
    }
  }

  @Override
  public void close() throws IOException {
    idleEviction.close();
    requester.close();
  }

  public void closeIdleConnections() {
    requester.closeIdle(TimeValue.ZERO_MILLISECONDS);
  }

  static String formatAuthorization(String token) {
    return "Basic " + Base64.getEncoder().encodeToString(("git:" + token).getBytes(UTF_8));
  }

  private ClassicHttpRequest createPost(
      String repository, Service service, boolean chunked, IOCallback<OutputStream> body)
      throws IOException {
    ClassicHttpRequest request =
        new BasicClassicHttpRequest(
            "POST", host, "/" + repository + ".git/" + service.protocolName);
    ContentType type = ContentType.create("application/x-" + service.protocolName + "-request");
    if (chunked) {
      request.setEntity(new EntityTemplate(-1, type, null, body));
    } else {
      ByteArrayOutputStream content = new ByteArrayOutputStream(256);
      body.execute(content);
      request.setEntity(new ByteArrayEntity(content.toByteArray(), type));
    }
    return request;
  }

  private <T> T sendRequest(ClassicHttpRequest request, IOFunction<InputStream, T> parser)
      throws IOException {
    request.addHeader("Authorization", authorization);
    try {
      return requester.execute(
          host,
          request,
          timeout,
          HttpCoreContext.create(),
          response -> {
            InputStream body =
                response.getEntity() == null
                    ? InputStream.nullInputStream()
                    : response.getEntity().getContent();
            if (response.getCode() != HttpStatus.SC_OK) {
              throw new IOException(
                  "%s returned HTTP %d: %s"
                      .formatted(
                          request.getPath(),
                          response.getCode(),
                          new String(body.readNBytes(300), UTF_8).strip()));
            }
            return parser.apply(body);
          });
    } catch (HttpException e) {
      throw new IOException(request.getPath() + " failed: " + e.getMessage(), e);
    }
  }

  private static Map<String, ObjectId> parseAdvertisement(
      InputStream body, Predicate<String> filter) throws IOException {
    PacketLineIn lines = new PacketLineIn(body);
    if (!lines.readString().startsWith("# service=") || !PacketLineIn.isEnd(lines.readString())) {
      throw new IOException("the ref advertisement has no service header");
    }
    return parseRefs(lines, filter);
  }

  private static Map<String, ObjectId> parseRefs(PacketLineIn lines, Predicate<String> filter)
      throws IOException {
    Map<String, ObjectId> refs = new HashMap<>();
    int idLength = Constants.OBJECT_ID_STRING_LENGTH;
    for (String line = lines.readString(); !PacketLineIn.isEnd(line); line = lines.readString()) {
      if (line.indexOf(' ') != idLength) {
        throw new IOException("unexpected line in the ref advertisement: " + line);
      }
      int capabilitiesIndex = line.indexOf('\0');
      String name =
          line.substring(idLength + 1, capabilitiesIndex < 0 ? line.length() : capabilitiesIndex);
      if (!name.endsWith("^{}") && filter.test(name)) {
        refs.put(name, ObjectId.fromString(line.substring(0, idLength)));
      }
    }
    return refs;
  }

  private static Map<String, String> parseReport(InputStream body, List<RefCommand> commands)
      throws IOException {
    PacketLineIn lines = new PacketLineIn(body);
    Map<String, String> rejections = new HashMap<>();
    int acceptedCount = 0;
    for (String line = lines.readString(); !PacketLineIn.isEnd(line); line = lines.readString()) {
      String[] fields = line.split(" ", 3);
      if (fields[0].equals("ok")) {
        acceptedCount++;
      } else if (fields[0].equals("ng") && fields.length == 3) {
        rejections.put(fields[1], fields[2]);
      } else if (!fields[0].equals("unpack")) {
        throw new IOException("unexpected line in the push report: " + line);
      }
    }
    if (acceptedCount + rejections.size() != commands.size()) {
      throw new IOException(
          "the push report covers %d of %d commands"
              .formatted(acceptedCount + rejections.size(), commands.size()));
    }
    return rejections;
  }

  private static long copyPack(InputStream body, boolean isShallow, OutputStream pack)
      throws IOException {
    PacketLineIn lines = new PacketLineIn(body);
    if (isShallow) {
      for (String line : lines.readStrings()) {
        if (!line.startsWith("shallow ")) {
          throw new IOException("expected a shallow line, received: " + line);
        }
      }
    }
    String acknowledgement = lines.readString();
    if (!acknowledgement.equals("NAK") && !acknowledgement.startsWith("ACK ")) {
      throw new IOException("expected ACK or NAK, received: " + acknowledgement);
    }
    return copyDataChannel(body, pack);
  }

  /** Copies the side band's data channel to {@code output}, and returns the number of bytes. */
  private static long copyDataChannel(InputStream body, OutputStream output) throws IOException {
    DataInputStream input = new DataInputStream(body);
    long dataBytes = 0;
    for (int length = readPacketLength(input); length > 0; length = readPacketLength(input)) {
      int channel = input.readUnsignedByte();
      int payloadBytes = length - PACKET_LENGTH_BYTES - 1;
      if (channel == SideBandOutputStream.CH_ERROR) {
        throw new IOException(
            "the server reported an error: " + new String(input.readNBytes(payloadBytes), UTF_8));
      }
      byte[] payload = new byte[payloadBytes];
      input.readFully(payload);
      if (channel == SideBandOutputStream.CH_DATA) {
        output.write(payload);
        dataBytes += payloadBytes;
      }
    }
    return dataBytes;
  }

  private static int readPacketLength(DataInputStream input) throws IOException {
    byte[] digits = new byte[PACKET_LENGTH_BYTES];
    input.readFully(digits);
    return HexFormat.fromHexDigits(new String(digits, UTF_8));
  }
}
