// Hocket's tap: a profiler plugin for NCCL 2.28 and later. It needs only the C library.
//
// It records each transfer that NCCL's proxy thread makes on the network. On the shim's order it
// delays one of them in each loop, when the GPU has that transfer's first bytes ready. It calls no
// CUDA, touches no data, waits for no other thread or process, and never fails a call.
//
// With PXN one process's proxy sends for another, and is given the other's contexts and handles.
// So those are plain numbers: a foreign or stale one can spoil a count, but cannot crash the job.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include "profiler.h"

// The file, which ../tap_file.py describes.
enum { COMMUNICATORS = 512, RECORDS = 16384, WINDOWS = 8, MOST_HOLD_US = 10000000 };
enum { OLDEST_NCCL = 22800 };
static const int64_t MAGIC = 0x317061746B636F68;

typedef struct {
  int64_t key, quiet_us;
  struct { int64_t from_us, until_us; } windows[WINDOWS];
  int64_t checksum;
} Order;

typedef struct {
  _Atomic int64_t name, rank, ranks, issued, is_open;
} Communicator;

typedef struct {
  int64_t key, number, communicator, rank, peer, sent_bytes, ready_us, held_us, done_us;
  int64_t checksum;
} Record;

typedef struct {
  _Atomic int64_t magic, records;
  int64_t pid, nccl_version, hides_holds;
  volatile Order order;
  Communicator communicators[COMMUNICATORS];
  Record ring[RECORDS];
} File;

static File* _Atomic file;

// A context is a communicator's name and then the rank. A task's handle is its number and then its
// key, which is odd. Another handle is a place in `under_way`, times 8, plus one of these.
enum { TRANSFER_HANDLE = 2, STEP_HANDLE = 4 };
enum { RANK_BITS = 20, UNDER_WAY = 1 << 14, RECENT = 1 << 10, PROBES = 32, LOOK_EVERY_US = 50000 };

typedef struct {
  Record record;
  int channels;  // that are still moving it
  bool sends;
} Transfer;

static Transfer under_way[UNDER_WAY];
static _Atomic int64_t marker_seen_us, marker_number, marker_ready_us;

static int64_t clock_us(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int64_t now_us(void) { return clock_us(CLOCK_REALTIME); }

static uint64_t mix(uint64_t hash, uint64_t value) {
  hash = (hash ^ value) * 0x9E3779B97F4A7C15;
  return hash ^ hash >> 29;
}

static int64_t checksum(const void* words, size_t bytes, uint64_t place) {
  uint64_t sum = place + 1;
  for (size_t at = 0; at < bytes / 8 - 1; at++) sum += ((const int64_t*)words)[at];
  return sum & INT64_MAX;
}

// Holding

// It leaves `order` as it was while the shim is writing.
static void read_order(Order* order) {
  Order copy = file->order;
  if (copy.checksum == checksum(&copy, sizeof copy, 0)) *order = copy;
}

static int64_t release_us(const Order* order, int64_t key, int64_t ready_us) {
  for (int at = 0; at < WINDOWS && order->key == key; at++)
    if (order->windows[at].from_us <= ready_us && ready_us < order->windows[at].until_us)
      return order->windows[at].until_us;
  return 0;
}

// The parts of one marker share its hold, as in a process with several GPUs.
static int64_t hold(const Record* record) {
  if (file->order.key != record->key) return 0;
  Order order = {0};
  read_order(&order);
  int64_t silence_us = record->ready_us - atomic_exchange(&marker_seen_us, record->ready_us);
  if (record->number != marker_number) {
    if (silence_us < order.quiet_us) return 0;
    marker_ready_us = record->ready_us;
    marker_number = record->number;
  }
  int64_t now = record->ready_us, ready_us = marker_ready_us;
  int64_t give_up_us = clock_us(CLOCK_MONOTONIC) + MOST_HOLD_US - (now - ready_us);
  while (clock_us(CLOCK_MONOTONIC) < give_up_us) {
    int64_t left_us = release_us(&order, record->key, ready_us) - now;
    if (left_us <= 0) break;
    usleep(left_us < LOOK_EVERY_US ? left_us : LOOK_EVERY_US);
    read_order(&order);
    marker_seen_us = now = now_us();
  }
  return now > record->ready_us ? now - record->ready_us : 0;
}

// Starting

static int version_of_nccl(void* its_function) {
  Dl_info place;
  int version = 0;
  void* nccl = dladdr(its_function, &place) ? dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD) : 0;
  int (*get_version)(int*) = nccl ? dlsym(nccl, "ncclGetVersion") : NULL;
  if (get_version) get_version(&version);
  if (nccl) dlclose(nccl);
  return version;
}

// NCCL 2.27 would load the tap, but tells it of only the first of the sends that go together.
static bool is_proved(int version) {
  char words[1024], own[40];
  const char* proved = getenv("HOCKET_TAP_FOR");
  snprintf(words, sizeof words, " %s ", proved ? proved : "");
  snprintf(own, sizeof own, " %d.%d.%d ", version / 10000, version / 100 % 100, version % 100);
  return version >= OLDEST_NCCL && (strstr(words, own) || strstr(words, " any "));
}

static File* make_file(int version) {
  char path[4096];
  if (!getenv("HOCKET_TAP") || !is_proved(version)) return NULL;
  snprintf(path, sizeof path, "%s/hocket-tap-XXXXXX", getenv("HOCKET_TAP"));
  int descriptor = mkostemp(path, O_CLOEXEC), access = PROT_READ | PROT_WRITE;
  if (descriptor < 0) return NULL;
  File* made = MAP_FAILED;
  if (posix_fallocate(descriptor, 0, sizeof(File)) == 0)  // or a full disk would be a SIGBUS
    made = mmap(NULL, sizeof(File), access, MAP_SHARED | MAP_POPULATE, descriptor, 0);
  if (made == MAP_FAILED) return close(descriptor), unlink(path), NULL;
  flock(descriptor, LOCK_EX | LOCK_NB);  // it stays open, so the shim can tell that we live
  made->pid = getpid(), made->nccl_version = version, made->hides_holds = 1;
  made->magic = MAGIC;
  return made;
}

static int64_t name_in(void* context) { return (uintptr_t)context >> RANK_BITS; }
static int64_t rank_in(void* context) { return (uintptr_t)context % (1 << RANK_BITS); }

static Communicator* probe(void* context, int tries) {
  return &file->communicators[(mix(0, (uintptr_t)context) + tries) % COMMUNICATORS];
}

static Communicator* communicator_of(void* context) {
  for (int tries = 0; tries < PROBES; tries++) {
    Communicator* each = probe(context, tries);
    if (each->name == name_in(context) && each->rank == rank_in(context)) return each;
    if (!each->name) break;
  }
  return NULL;
}

static void list_communicator(void* context, int ranks) {
  for (int tries = 0; tries < PROBES; tries++) {
    Communicator* each = probe(context, tries);
    if (atomic_exchange(&each->is_open, 1)) continue;
    each->ranks = each->issued = 0;  // a reader skips it meanwhile
    each->name = name_in(context);
    each->rank = rank_in(context);
    each->ranks = ranks;
    return;
  }
}

static int init(void** context, int* mask, const char* name, uint64_t hash, int servers, int ranks,
                int rank, void* log) {
  static atomic_flag is_opening = ATOMIC_FLAG_INIT;
  *context = (void*)((hash | 1) << RANK_BITS | rank % (1 << RANK_BITS));
  if (servers > 1 && !file) {
    int version = version_of_nccl(log);
    while (atomic_flag_test_and_set(&is_opening)) usleep(100);  // for one system call of a sibling
    if (!file) file = make_file(version);
    atomic_flag_clear(&is_opening);
  }
  if (file) *mask = COLLECTIVE | P2P | PROXY_OP | PROXY_STEP;
  if (file && servers > 1) list_communicator(*context, ranks);
  return 0;
}

static int finalize(void* context) {
  Communicator* communicator = file ? communicator_of(context) : NULL;
  if (communicator) communicator->is_open = 0;
  return 0;
}

// Recording

static void* task_handle(void* context, const char* function, uint64_t count, bool is_collective) {
  static _Atomic uint32_t sends_and_receives;
  Communicator* communicator = communicator_of(context);
  if (!communicator) return NULL;
  uint64_t number = is_collective ? ++communicator->issued : ++sends_and_receives;
  uint64_t key = mix(mix(0, count), communicator->ranks);
  for (; function && *function; function++) key = mix(key, *function);
  return (void*)(number << 32 | (uint32_t)key | 1);
}

static Transfer* transfer_of(void* handle) { return &under_way[(uintptr_t)handle / 8 % UNDER_WAY]; }

// The channels of a task share one record, so that the shim has less to read.
static void* transfer_handle(void* context, uintptr_t task, int peer, bool sends) {
  static _Atomic uintptr_t begun;
  static void* _Atomic recent[RECENT];
  Record new = {(uint32_t)task, task >> 32, name_in(context), rank_in(context), peer};
  void* _Atomic* slot = &recent[mix(mix(mix(sends, task), peer), (uintptr_t)context) % RECENT];
  void* handle = *slot;
  Transfer* same = transfer_of(handle);
  bool is_same = handle && same->channels > 0 && same->sends == sends &&
                 !memcmp(&same->record, &new, offsetof(Record, sent_bytes));
  if (is_same) return same->channels++, handle;
  *slot = handle = (void*)(8 * begun++ + TRANSFER_HANDLE);
  *transfer_of(handle) = (Transfer){new, 1, sends};
  return handle;
}

static int start_event(void* context, void** handle, Event* event) {
  uintptr_t parent = (uintptr_t)event->parent;
  *handle = NULL;
  if (!file) return 0;
  if (event->type == PROXY_STEP) {
    if (parent % 8 == TRANSFER_HANDLE && transfer_of(event->parent)->sends)
      *handle = (void*)(parent - TRANSFER_HANDLE + STEP_HANDLE);
  } else if (event->type == PROXY_OP) {
    if (parent % 2) *handle = transfer_handle(context, parent, event->op.peer, event->op.sends);
  } else if (event->type == COLLECTIVE) {
    *handle = task_handle(context, event->collective.function, event->collective.count, true);
  } else if (event->type == P2P) {
    *handle = task_handle(context, event->p2p.function, event->p2p.count, false);
  }
  return 0;
}

static int record_state(void* handle, int state, size_t* bytes) {
  if (!file || (uintptr_t)handle % 8 != STEP_HANDLE) return 0;
  Record* record = &transfer_of(handle)->record;
  if (state == DATA_POSTED && bytes) record->sent_bytes += *bytes;
  if (state == DATA_READY && !record->ready_us) {
    record->ready_us = now_us();
    record->held_us = hold(record);
  }
  return 0;
}

static int stop_event(void* handle) {
  if (!file || (uintptr_t)handle % 8 != TRANSFER_HANDLE) return 0;
  if (--transfer_of(handle)->channels != 0) return 0;
  Record record = transfer_of(handle)->record;
  uint64_t place = file->records++;
  record.done_us = now_us();
  record.checksum = checksum(&record, sizeof record, place);
  file->ring[place % RECORDS] = record;
  if (file->order.key == record.key) marker_seen_us = record.done_us;
  return 0;
}

const Profiler hocket_tap = {"Hocket", init, start_event, stop_event, record_state, finalize};
