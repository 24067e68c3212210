// What NCCL's kernels do, on threads: rings, trees and sends of float32. NCCL's own code decides
// which runs, between whom and in what chunks, and does all that touches the network.
#include <future>

#include "connections.h"

namespace {

using Threads = std::vector<std::future<void>>;  // which are awaited as they are destroyed

template <typename... Call> void fork(Threads& threads, Call... call) {
  threads.push_back(std::async(std::launch::async, call...));
}

// One channel's part of a collective.
struct Collective {
  Communicator* comm;
  ncclDevChannel& channel;
  int function;
  bool isLL;
  char *input, *output;
  Bytes perRank, part, chunk;
  int root;

  ncclConnInfo* fromRank(int rank) { return channel.peers[rank]->recv; }
  ncclConnInfo* toRank(int rank) { return channel.peers[rank]->send; }
  Bytes chunkAt(Bytes offset) { return std::min(chunk, part - offset); }

  void tree() {
    Relay up(comm, isLL), down(comm, isLL);
    int parent = channel.tree.up;
    for (int child : channel.tree.down) {
      if (child < 0) continue;
      up.from.push_back(fromRank(child));
      (parent < 0 ? up : down).to.push_back(toRank(child));
    }
    Threads threads;
    if (parent >= 0) {
      up.to = {toRank(parent)};
      down.from = {fromRank(parent)};
      fork(threads, [&] {
        down.start();
        for (Bytes at = 0; at < part; at += chunk) down.pass(nullptr, true, output + at, true, chunkAt(at));
      });
    }
    up.start();
    for (Bytes at = 0; at < part; at += chunk)
      up.pass(input + at, true, parent < 0 ? output + at : nullptr, true, chunkAt(at));
  }

  void ring() {
    Relay relay(comm, isLL, isLL || function == ncclFuncBroadcast ? 1 : 2);
    relay.from = {fromRank(channel.ring.prev)};
    relay.to = {toRank(channel.ring.next)};
    relay.start();
    if (function == ncclFuncAllReduce) return allReduce(relay);
    int ranks = comm->nRanks, *onwards = channel.ring.userRanks;
    for (Bytes at = 0; at < part; at += chunk) {
      if (function == ncclFuncBroadcast) {
        bool isRoot = onwards[0] == root;
        relay.pass(isRoot ? input + at : nullptr, !isRoot, output + at, onwards[1] != root, chunkAt(at));
        continue;
      }
      for (int hop = 0; hop < ranks; hop++) {
        bool isLast = hop == ranks - 1;
        if (function == ncclFuncAllGather) {
          char* place = output + at + onwards[(ranks - hop) % ranks] * perRank;
          relay.pass(hop ? nullptr : input + at, hop, place, !isLast, chunkAt(at));
        } else {
          char* place = input + at + onwards[ranks - 1 - hop] * perRank;
          relay.pass(place, hop, isLast ? output + at : nullptr, !isLast, chunkAt(at));
        }
      }
    }
  }

  // Each chunk goes round once to be summed, and once more to be copied.
  void allReduce(Relay& relay) {
    Bytes ranks = comm->nRanks, lap = ranks * chunk, lastHop = 2 * (ranks - 1);
    for (Bytes first = 0; first < part; first += lap) {
      if (part - first < lap) chunk = roundUp(divUp(part - first, ranks), 16);
      for (Bytes hop = 0; hop <= lastHop; hop++) {
        Bytes at = first + (channel.ring.index + lastHop + 1 - hop) % ranks * chunk;
        char *adds = hop < ranks ? input + at : nullptr, *keeps = hop >= ranks - 1 ? output + at : nullptr;
        relay.pass(adds, hop, keeps, hop < lastHop, chunkAt(at));
      }
    }
  }
};

void runCollective(Communicator* comm, int channel, int kernel, ncclDevWorkColl* work) {
  const std::pair<int, int> known[] = {
      {ncclFuncAllReduce, NCCL_ALGO_RING}, {ncclFuncAllReduce, NCCL_ALGO_TREE},
      {ncclFuncAllGather, NCCL_ALGO_RING}, {ncclFuncReduceScatter, NCCL_ALGO_RING},
      {ncclFuncBroadcast, NCCL_ALGO_RING}};
  for (auto [function, algorithm] : known) {
    for (int protocol : {NCCL_PROTO_SIMPLE, NCCL_PROTO_LL}) {
      if (kernel != ncclDevFuncId(function, ncclDevSum, ncclFloat32, algorithm, protocol)) continue;
      Bytes unit = function == ncclFuncAllGather || function == ncclFuncBroadcast ? 1 : 4;
      Bytes count, first, part, chunk;
      ncclCollCbdPart(work, channel, protocol, unit, &count, &first, &part, &chunk);
      Collective collective{comm, comm->channels[channel], function, protocol == NCCL_PROTO_LL,
                            (char*)work->sendbuff + first * unit, (char*)work->recvbuff + first * unit,
                            count * unit, part * unit, chunk * unit, int(work->root)};
      return algorithm == NCCL_ALGO_TREE ? collective.tree() : collective.ring();
    }
  }
  fprintf(stderr, "The stand-in lacks kernel %d: it has no LL128 or PAT, and only float32.\n", kernel);
  abort();
}

// One direction of a pair's work. Its connections are the second of each peer.
void runTransfer(Communicator* comm, int channel, ncclDevWorkP2p work, bool sends) {
  int part = (channel - work.channelBase) & (work.nP2pChannels - 1);
  int parts = sends ? work.nSendChannels : work.nRecvChannels;
  if (part >= parts) return;
  size_t at, end;
  ncclP2pPartBounds(parts, part, sends ? work.sendBytes : work.recvBytes, &at, &end);
  char *input = (char*)work.sendAddr, *output = (char*)work.recvAddr;
  if (work.sendRank == comm->rank) {
    if (sends) memmove(output + at, input + at, end - at);
    return;
  }
  Relay relay(comm, sends ? work.sendProtoLL : work.recvProtoLL, 1, comm->p2pChunkSize);
  auto* peers = comm->channels[channel].peers;
  if (sends) relay.to = {&peers[work.sendRank]->send[1]};
  else relay.from = {&peers[work.recvRank]->recv[1]};
  relay.start();
  size_t chunk = u32fp8Decode(sends ? work.sendChunkSize_u32fp8 : work.recvChunkSize_u32fp8);
  do {
    Bytes bytes = std::min(chunk, end - at);
    relay.pass(sends ? input + at : nullptr, !sends, sends ? nullptr : output + at, sends, bytes);
  } while ((at += chunk) < end);
}

char* workAt(const ncclDevKernelArgs* arguments, const ncclDevWorkBatch* batch, int index) {
  uint32_t offset = batch->offsetBase + index * ncclDevWorkSize(ncclDevWorkType(batch->workType));
  if (arguments->workStorageType == ncclDevWorkStorageTypeArgs) return (char*)arguments + offset;
  return (char*)arguments->workBuf + (offset & arguments->workMask);
}

void runChannel(const ncclDevKernelArgs* arguments, int channel, const ncclDevWorkBatch* batch) {
  for (Threads transfers;; batch += batch->nextJump) {
    for (uint64_t bits = batch->offsetBitset; bits; bits &= bits - 1) {
      char* work = workAt(arguments, batch, __builtin_ctzll(bits));
      if (batch->workType != ncclDevWorkTypeP2p)
        runCollective(arguments->comm, channel, batch->funcId, (ncclDevWorkColl*)work);
      else for (bool sends : {false, true})
        fork(transfers, runTransfer, arguments->comm, channel, *(ncclDevWorkP2p*)work, sends);
    }
    if (!batch->nextExtends) transfers.clear();
    if (!batch->nextJump) return;
  }
}

}  // namespace

// The first batch of each channel follows the arguments.
void runKernel(const std::vector<char>& bytes) {
  auto* arguments = (const ncclDevKernelArgs*)bytes.data();
  auto* batch = (const ncclDevWorkBatch*)(arguments + 1);
  Threads channels;
  for (int channel = 0; channel < MAXCHANNELS; channel++)
    if (arguments->channelMask >> channel & 1) fork(channels, runChannel, arguments, channel, batch++);
}
