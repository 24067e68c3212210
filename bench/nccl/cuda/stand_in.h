// A stand-in for CUDA's runtime, enough for NCCL's own host code to run with no GPU.
// Device memory is host memory, a stream is a thread, and a kernel is a few more.
#pragma once
#include <cuda.h>
#include <cuda_runtime_api.h>

#include <functional>
#include <vector>

// Adds work to a stream, or to the graph that the stream is capturing.
cudaError_t enqueue(cudaStream_t stream, std::function<void()> work);

// Does what NCCL's kernel would with these arguments.
void runKernel(const std::vector<char>& arguments);

// Every thread that NCCL would let spin naps instead, so that many ranks fit on a few cores.
constexpr int NAP_US = 400;

#define API extern "C" __attribute__((visibility("default")))
#define SUCCEEDS(name, ...) \
  API cudaError_t name(__VA_ARGS__) { return cudaSuccess; }
