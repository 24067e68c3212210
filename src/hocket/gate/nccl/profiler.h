// The part of version 4 of NCCL's profiler interface that the tap uses.
#include <stddef.h>
#include <stdint.h>

enum { COLLECTIVE = 2, P2P = 4, PROXY_OP = 8, PROXY_STEP = 16 };  // kinds of event
enum { DATA_POSTED = 9, DATA_READY = 20 };  // states of a step that sends

typedef struct {
  uint8_t type;
  void* parent;
  int rank;
  union {
    struct {
      uint64_t sequence;
      const char* function;
      const void *from, *to;
      size_t count;
    } collective;
    struct {
      const char* function;
      const void *buffer, *type;
      size_t count;
      int peer;
    } p2p;
    struct {
      int pid;
      uint8_t channel;
      int peer, steps, chunk_bytes, sends;
    } op;
  };
} Event;

typedef struct {
  const char* name;
  int (*init)(void** context, int* mask, const char* name, uint64_t hash, int servers, int ranks,
              int rank, void* log);
  int (*start_event)(void* context, void** handle, Event* event);
  int (*stop_event)(void* handle);
  int (*record_state)(void* handle, int state, size_t* bytes);
  int (*finalize)(void* context);
} Profiler;

extern const Profiler hocket_tap;
