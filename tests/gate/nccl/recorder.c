// A profiler that writes the calls of one rank to $RECORDING.RANK, for replay.c.
// Its contexts and handles are the numbers of the lines that made them.
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>

#include "profiler.h"

static void* note(const char* format, ...) {
  static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
  static FILE* file;
  static long lines;
  char path[4096];
  va_list values;
  pthread_mutex_lock(&lock);
  if (!file) {
    snprintf(path, sizeof path, "%s.%s", getenv("RECORDING"), getenv("RANK"));
    setlinebuf(file = fopen(path, "w"));
  }
  va_start(values, format);
  vfprintf(file, format, values);
  va_end(values);
  long line = ++lines;
  pthread_mutex_unlock(&lock);
  return (void*)line;
}

static int init(void** context, int* mask, const char* name, uint64_t hash, int servers, int ranks,
                int rank, void* log) {
  *mask = COLLECTIVE | P2P | PROXY_OP | PROXY_STEP;
  *context = note("init %ld %d %d %d\n", hash, servers, ranks, rank);
  return 0;
}

static int start(void* context, void** handle, Event* it) {
  if (it->type == COLLECTIVE)
    *handle = note("collective %ld 0 %zu 0 %s\n", context, it->collective.count,
                   it->collective.function);
  else if (it->type == P2P)
    *handle = note("p2p %ld 0 %zu %d %s\n", context, it->p2p.count, it->p2p.peer,
                   it->p2p.function);
  else if (it->type == PROXY_OP)
    *handle = note("op %ld %ld %d %d\n", context, it->parent, it->op.sends, it->op.peer);
  else
    *handle = note("other %ld %ld %d\n", context, it->type == PROXY_STEP ? it->parent : 0, it->type);
  return 0;
}

static int stop(void* handle) { return !note("stop %ld\n", handle); }
static int finalize(void* context) { return !note("finalize %ld\n", context); }

static int state(void* handle, int which, size_t* bytes) {
  return !note("state %ld %d %zu\n", handle, which, which == DATA_POSTED ? *bytes : 0);
}

const Profiler ncclProfiler_v4 = {"recorder", init, start, stop, state, finalize};
