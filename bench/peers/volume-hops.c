// The hops and syncs of a durable volume write, and nothing else: an NBD client, a gateway, a leader and two
// followers on loopback. A write is acknowledged once the leader and one follower have synced their logs.
// It serves one connection at a time, accepts only writes, and keeps no image. See docs/benchmark.md.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <endian.h>
#include <err.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { BUFFER_BYTES = 8 << 20, LOG_BYTES = 64 << 20, FOLLOWER_COUNT = 2 };
enum { NBD_OPT_GO = 7, NBD_REP_ACK = 1, NBD_REP_INFO = 3, NBD_CMD_WRITE = 1 };
static const uint32_t NBD_REP_ERR_UNSUP = 0x80000001;

struct __attribute__((packed)) option { uint64_t magic; uint32_t type, length; };
struct __attribute__((packed)) option_reply { uint64_t magic; uint32_t option, type, length; };
struct __attribute__((packed)) export_info { uint16_t type; uint64_t size_bytes; uint16_t flags; };
struct __attribute__((packed)) request { uint32_t magic; uint16_t flags, type; uint64_t cookie, offset; uint32_t length; };
struct __attribute__((packed)) reply { uint32_t magic, error; uint64_t cookie; };

static char buffer[BUFFER_BYTES];
static struct reply replies[BUFFER_BYTES / sizeof(struct request)];

static long check_result(long result, const char *function) {
  if (result < 0) err(1, "%s failed", function);
  return result;
}

static void send_bytes(int socket, const void *bytes, size_t length) {
  // A blocking send is short only if the connection has ended, which the next read shows.
  send(socket, bytes, length, MSG_NOSIGNAL);
}

static int receive_bytes(int socket, void *bytes, size_t length) {
  return length == 0 || recv(socket, bytes, length, MSG_WAITALL) == (ssize_t)length;
}

static int disable_delay(int socket) {
  check_result(setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int)), "setsockopt");
  return socket;
}

static int create_listener(int port) {
  struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
  int listener = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
  check_result(setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)), "setsockopt");
  check_result(bind(listener, &address, sizeof address), "bind");
  check_result(listen(listener, 8), "listen");
  return listener;
}

static int accept_connection(int listener) { return disable_delay(check_result(accept(listener, 0, 0), "accept")); }

static int connect_to(int listener) {
  struct sockaddr_in address;
  check_result(getsockname(listener, &address, &(socklen_t){sizeof address}), "getsockname");
  int connection = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
  check_result(connect(connection, &address, sizeof address), "connect");
  return disable_delay(connection);
}

// Returns whether the caller is the new process, which ends with its parent.
static int start_process(void) { return check_result(fork(), "fork") == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0; }

static void append_durably(int log, size_t length) {
  if (lseek(log, 0, SEEK_CUR) + length > LOG_BYTES) lseek(log, 0, SEEK_SET);
  if (write(log, buffer, length) != (ssize_t)length) err(1, "write failed");
  check_result(fdatasync(log), "fdatasync");
}

// Writes every block first, so that a sync changes no metadata.
static int create_log(const char *directory) {
  int log = check_result(open(directory, O_TMPFILE | O_WRONLY, 0600), "open");
  for (int offset = 0; offset < LOG_BYTES; offset += BUFFER_BYTES) append_durably(log, BUFFER_BYTES);
  // Large folios would make each small write slow.
  posix_fadvise(log, 0, 0, POSIX_FADV_DONTNEED);
  return log;
}

static void run_follower(int leader, int log) {
  uint64_t synced_bytes = 0;
  for (ssize_t length; (length = read(leader, buffer, BUFFER_BYTES)) > 0;) {
    append_durably(log, length);
    synced_bytes += length;
    send_bytes(leader, &synced_bytes, sizeof synced_bytes);
  }
  exit(0);
}

static void await_follower(struct pollfd *followers, uint64_t sent_bytes) {
  for (uint64_t synced_bytes = 0; synced_bytes < sent_bytes;) {
    check_result(poll(followers, FOLLOWER_COUNT, -1), "poll");
    for (int index = 0; index < FOLLOWER_COUNT && synced_bytes < sent_bytes; index++) {
      if (followers[index].revents && !receive_bytes(followers[index].fd, &synced_bytes, sizeof synced_bytes)) {
        errx(1, "follower %d has ended", index);
      }
    }
  }
}

static void send_option_reply(int gateway, uint32_t option, uint32_t type, const void *data, uint32_t length) {
  struct option_reply reply = {htobe64(0x3e889045565a9), option, htobe32(type), htobe32(length)};
  send_bytes(gateway, &reply, sizeof reply);
  send_bytes(gateway, data, length);
}

static int negotiate_export(int gateway) {
  send_bytes(gateway, "NBDMAGICIHAVEOPT\0\1", 18);
  struct option option;
  if (!receive_bytes(gateway, buffer, sizeof(uint32_t))) return 0;
  while (receive_bytes(gateway, &option, sizeof option) && be32toh(option.length) <= BUFFER_BYTES &&
         receive_bytes(gateway, buffer, be32toh(option.length))) {
    if (be32toh(option.type) == NBD_OPT_GO) {
      struct export_info info = {0, htobe64(1ULL << 40), htobe16(1)};
      send_option_reply(gateway, option.type, NBD_REP_INFO, &info, sizeof info);
      send_option_reply(gateway, option.type, NBD_REP_ACK, "", 0);
      return 1;
    }
    send_option_reply(gateway, option.type, NBD_REP_ERR_UNSUP, "", 0);
  }
  return 0;
}

// Commits all writes that have arrived as one entry.
static void serve_writes(int gateway, struct pollfd *followers, int log, uint64_t *sent_bytes) {
  size_t buffered_bytes = 0;
  for (ssize_t length; (length = read(gateway, buffer + buffered_bytes, BUFFER_BYTES - buffered_bytes)) > 0;) {
    buffered_bytes += length;
    size_t entry_bytes = 0, write_count = 0;
    while (entry_bytes + sizeof(struct request) <= buffered_bytes) {
      struct request *request = (struct request *)(buffer + entry_bytes);
      if (be16toh(request->type) != NBD_CMD_WRITE) return;
      size_t end = entry_bytes + sizeof *request + be32toh(request->length);
      if (end > buffered_bytes) break;
      replies[write_count++] = (struct reply){htobe32(0x67446698), 0, request->cookie};
      entry_bytes = end;
    }
    if (write_count == 0) continue;
    for (int index = 0; index < FOLLOWER_COUNT; index++) send_bytes(followers[index].fd, buffer, entry_bytes);
    append_durably(log, entry_bytes);
    await_follower(followers, *sent_bytes += entry_bytes);
    send_bytes(gateway, replies, write_count * sizeof(struct reply));
    memmove(buffer, buffer + entry_bytes, buffered_bytes -= entry_bytes);
  }
}

static void run_leader(int listener, const char *directory) {
  struct pollfd followers[FOLLOWER_COUNT];
  for (int index = 0; index < FOLLOWER_COUNT; index++) {
    int follower_listener = create_listener(0), follower_log = create_log(directory);
    if (start_process()) run_follower(accept_connection(follower_listener), follower_log);
    followers[index] = (struct pollfd){connect_to(follower_listener), POLLIN, 0};
  }
  int log = create_log(directory);
  for (uint64_t sent_bytes = 0;;) {
    int gateway = accept_connection(listener);
    if (negotiate_export(gateway)) serve_writes(gateway, followers, log, &sent_bytes);
    close(gateway);
  }
}

static void relay_connection(int client, int leader) {
  struct pollfd sockets[] = {{client, POLLIN, 0}, {leader, POLLIN, 0}};
  for (ssize_t length = 1; length > 0;) {
    check_result(poll(sockets, 2, -1), "poll");
    for (int index = 0; index < 2 && length > 0; index++) {
      if (sockets[index].revents && (length = read(sockets[index].fd, buffer, BUFFER_BYTES)) > 0) {
        send_bytes(sockets[1 - index].fd, buffer, length);
      }
    }
  }
  close(client);
  close(leader);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 3) errx(2, "usage: volume-hops PORT LOG_DIRECTORY");
  int gateway_listener = create_listener(atoi(arguments[1])), leader_listener = create_listener(0);
  if (start_process()) run_leader(leader_listener, arguments[2]);
  for (;;) {
    int client = accept_connection(gateway_listener);
    relay_connection(client, connect_to(leader_listener));
  }
}
