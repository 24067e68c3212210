// Memory. NCCL reserves far more than it touches, so it is mapped and not allocated.
#include <sys/mman.h>

#include <cstring>
#include <map>
#include <mutex>
#include <string>

#include "stand_in.h"

static std::mutex lock;
static std::map<const char*, size_t, std::greater<>> blocks;

static bool isCudas(const void* pointer) {
  std::lock_guard<std::mutex> held(lock);
  auto block = blocks.lower_bound((const char*)pointer);
  return block != blocks.end() && pointer < block->first + block->second;
}

API cudaError_t cudaMalloc(void** pointer, size_t bytes) {
  int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  *pointer = mmap(nullptr, ++bytes, PROT_READ | PROT_WRITE, flags, -1, 0);
  if (*pointer == MAP_FAILED) return cudaErrorMemoryAllocation;
  std::lock_guard<std::mutex> held(lock);
  blocks[(char*)*pointer] = bytes;
  return cudaSuccess;
}

API cudaError_t cudaFree(void* pointer) {
  std::lock_guard<std::mutex> held(lock);
  if (auto block = blocks.extract((char*)pointer)) munmap(pointer, block.mapped());
  return cudaSuccess;
}

API cudaError_t cudaMallocHost(void** to, size_t bytes) { return cudaMalloc(to, bytes); }
API cudaError_t cudaHostAlloc(void** to, size_t bytes, unsigned) { return cudaMalloc(to, bytes); }
API cudaError_t cudaFreeHost(void* pointer) { return cudaFree(pointer); }

API cudaError_t cudaMallocAsync(void** pointer, size_t bytes, cudaStream_t) {
  return cudaMalloc(pointer, bytes);
}

API cudaError_t cudaMallocFromPoolAsync(void** pointer, size_t bytes, cudaMemPool_t, cudaStream_t) {
  return cudaMalloc(pointer, bytes);
}

API cudaError_t cudaFreeAsync(void* pointer, cudaStream_t stream) {
  return enqueue(stream, [=] { cudaFree(pointer); });
}

API cudaError_t cudaMemPoolCreate(cudaMemPool_t* pool, const cudaMemPoolProps*) {
  *pool = cudaMemPool_t(&blocks);
  return cudaSuccess;
}

API cudaError_t cudaHostGetDevicePointer(void** pointer, void* onHost, unsigned) {
  *pointer = onHost;
  return cudaSuccess;
}

API cudaError_t cudaMemset(void* to, int value, size_t bytes) {
  memset(to, value, bytes);
  return cudaSuccess;
}

API cudaError_t cudaMemsetAsync(void* to, int value, size_t bytes, cudaStream_t stream) {
  return enqueue(stream, [=] { memset(to, value, bytes); });
}

API cudaError_t cudaMemcpy(void* to, const void* from, size_t bytes, cudaMemcpyKind) {
  memmove(to, from, bytes);
  return cudaSuccess;
}

// CUDA has read ordinary memory by the time that it returns.
API cudaError_t cudaMemcpyAsync(void* to, const void* from, size_t bytes, cudaMemcpyKind,
                                cudaStream_t stream) {
  if (isCudas(from)) return enqueue(stream, [=] { memmove(to, from, bytes); });
  return enqueue(stream, [to, copy = std::string((const char*)from, bytes)] {
    memcpy(to, copy.data(), copy.size());
  });
}

SUCCEEDS(cudaMemPoolDestroy, cudaMemPool_t)
SUCCEEDS(cudaMemPoolSetAttribute, cudaMemPool_t, cudaMemPoolAttr, void*)
SUCCEEDS(cudaHostRegister, void*, size_t, unsigned)
SUCCEEDS(cudaHostUnregister, void*)
