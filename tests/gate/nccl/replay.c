// Stands for NCCL: it loads a profiler as NCCL does, and makes the calls in its input.
//
//     replay [ROUNDS]    with none, it makes each call as it is read, and `say` prints a line
//
// It is a shared library that has the program's `main`, since the tap asks NCCL for its version.
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "profiler.h"

enum { MOST_LINES = 1 << 19 };
enum { INIT, FINALIZE, STOP, STATE, SAY, NEW_COLLECTIVE, NEW_P2P, NEW_OP, NEW_OTHER };
static const char* VERBS[] = {"init", "finalize",   "stop", "state", "say",
                              "collective", "p2p", "op",   "other"};

typedef struct {
  int verb;
  long a, b, c, d;
  char function[24];
  void* made;
} Line;

static Line lines[MOST_LINES];
static const Profiler* profiler;

int ncclGetVersion(int* version) { return *version = atoi(getenv("VERSION")), 0; }

// A line's number stands for what that line made. A negative one is passed as it is.
static void* named(long number) { return number < 0 ? (void*)number : lines[number].made; }

static int call(Line* it) {
  int mask = 0;
  Event event = {0};
  switch (it->verb) {
    case INIT: return profiler->init(&it->made, &mask, "", it->a, it->b, it->c, it->d, ncclGetVersion);
    case FINALIZE: return profiler->finalize(named(it->a));
    case STOP: return named(it->a) && profiler->stop_event(named(it->a));
    case STATE: return named(it->a) && profiler->record_state(named(it->a), it->b, (size_t*)&it->c);
    case SAY: return puts(profiler->name), fflush(stdout);
    case NEW_COLLECTIVE: event = (Event){COLLECTIVE, .collective = {0, it->function, .count = it->c}}; break;
    case NEW_P2P: event = (Event){P2P, .p2p = {it->function, .count = it->c, .peer = it->d}}; break;
    case NEW_OP: event = (Event){PROXY_OP, .op = {.sends = it->c, .peer = it->d}}; break;
    case NEW_OTHER: event.type = it->c;
  }
  event.parent = named(it->b);
  return profiler->start_event(named(it->a), &it->made, &event);
}

static int read_line(Line* it) {
  char text[256], verb[16];
  if (!fgets(text, sizeof text, stdin)) return 0;
  sscanf(text, "%15s %ld %ld %ld %ld %23s", verb, &it->a, &it->b, &it->c, &it->d, it->function);
  while (strcmp(VERBS[it->verb], verb)) it->verb++;
  return 1;
}

int main(int count, char** arguments) {
  void* library = dlopen("libnccl-profiler.so", RTLD_NOW | RTLD_LOCAL);
  if (!library) return puts(dlerror()), 2;
  if (!(profiler = dlsym(library, "ncclProfiler_v5") ?: dlsym(library, "ncclProfiler_v4"))) return 3;
  int last = 0, failures = 0, rounds = count > 1 ? atoi(arguments[1]) : 0;
  while (last + 1 < MOST_LINES && read_line(&lines[last + 1])) failures += call(&lines[++last]);
  clock_t began = clock();
  for (int round = 0; round < rounds; round++)
    for (int number = 1; number <= last; number++)
      if (lines[number].verb != INIT) failures += call(&lines[number]);
  if (rounds) printf("%f\n", (double)(clock() - began) / CLOCKS_PER_SEC / rounds);
  return failures > 0;
}
