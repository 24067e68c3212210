// How a kernel moves data through NCCL's connections, in the Simple and LL protocols.
//
// A connection is a ring of slots. Its sender advances `tail`, and its receiver `head`. Under LL
// there is no tail: each word of data is followed by the number of its step.
#pragma once
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <type_traits>

#include "collectives.h"
#include "comm.h"
#include "device.h"
#include "stand_in.h"

using Communicator = std::remove_pointer_t<decltype(ncclDevKernelArgs::comm)>;
using Bytes = ssize_t;

template <typename T> volatile T& shared(T& it) { return it; }
inline void fence() { std::atomic_thread_fence(std::memory_order_seq_cst); }

// It adds up what it is given and what it receives, and passes the sum on.
class Relay {
 public:
  std::vector<ncclConnInfo*> from, to;

  // A chunk travels as `slices` slices, each of which takes that many steps.
  Relay(Communicator* comm, bool isLL, int slices = 1, Bytes stepBytes = 0)
      : comm(comm), isLL(isLL), slices(slices),
        stepBytes(stepBytes ?: comm->buffSizes[NCCL_PROTO_SIMPLE] / NCCL_STEPS) {}

  void start() {
    if (isLL) return;
    for (auto* each : from) *each->head = each->step = roundUp(each->step, slices * slices);
    for (auto* each : to) each->step = roundUp(each->step, slices * slices);
  }

  void pass(const char* input, bool receives, char* output, bool sends, Bytes bytes) {
    bytes = std::max<Bytes>(bytes, 0);
    Bytes most = std::max<Bytes>(roundUp(divUp(bytes, slices), 64), stepBytes * slices / 32);
    for (Bytes slice = 0, done = 0; slice < slices; slice++) {
      Bytes size = isLL ? bytes : std::min(most, bytes - done);
      sum.assign(size / 4 + 2, 0);
      if (input) memcpy(sum.data(), input + done, size);
      if (receives) for (auto* each : from) receive(each, size);
      if (output) memcpy(output + done, sum.data(), size);
      if (sends) for (auto* each : to) send(each, size);
      done += size;
    }
  }

 private:
  struct Line { float value; uint32_t step; };

  Communicator* comm;
  bool isLL;
  int slices;
  Bytes stepBytes;
  std::vector<float> sum;

  template <typename Condition> void await(Condition holds) {
    while (!holds() && !shared(*comm->abortFlag)) usleep(NAP_US);
    fence();
  }

  char* slotOf(ncclConnInfo* link) {
    int place = link->step % NCCL_STEPS;
    if (isLL) return link->buffs[NCCL_PROTO_LL] + place * comm->buffSizes[NCCL_PROTO_LL] / NCCL_STEPS;
    bool isPooled = link->connFifo && link->connFifo[place].mode == NCCL_MODE_OFFSET;
    Bytes offset = isPooled ? shared(link->connFifo[place].offset) : place * link->stepSize;
    return link->buffs[NCCL_PROTO_SIMPLE] + offset;
  }

  void receive(ncclConnInfo* link, Bytes bytes) {
    if (isLL) {
      volatile Line* lines = (Line*)slotOf(link);
      for (Bytes at = 0; at < roundUp(bytes, 8) / 4; at++) {
        await([&] { return lines[at].step == uint32_t(link->step + 1); });
        sum[at] += lines[at].value;
      }
    } else {
      await([&] { return shared(*link->tail) >= link->step + slices; });
      std::transform(&sum[0], &sum[bytes / 4], (float*)slotOf(link), &sum[0], std::plus<>());
    }
    fence();
    shared(*link->head) = link->step += slices;
  }

  void send(ncclConnInfo* link, Bytes bytes) {
    await([&] { return shared(*link->head) + NCCL_STEPS >= link->step + slices; });
    if (isLL) {
      volatile Line* lines = (Line*)slotOf(link);
      bytes = 2 * roundUp(bytes, 8);
      for (Bytes at = 0; at < bytes / 8; at++) {
        lines[at].value = sum[at];
        fence();
        lines[at].step = link->step + 1;
      }
    } else {
      memcpy(slotOf(link), sum.data(), bytes);
    }
    fence();
    if (link->connFifo) shared(link->connFifo[link->step % NCCL_STEPS].size) = bytes;
    fence();
    link->step += slices;
    if (!isLL) shared(*link->tail) = link->step;
  }
};
