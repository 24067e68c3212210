// The devices, as the runtime, the driver and NVML show them: $RIG_GPUS of Hopper's generation.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string>

#include "stand_in.h"

constexpr int VERSION = 13000, MAJOR = 9, PROCESSORS = 132, SHARED_BYTES = 232448, FIRST_BUS = 0xa0;
constexpr int NVML_NOT_SUPPORTED = 3;

static thread_local int current;

template <typename T, typename Value> static cudaError_t give(T* to, Value value) {
  *to = T(value);
  return cudaSuccess;
}

static int count() { return atoi(getenv("RIG_GPUS") ?: "1"); }
static int onBus(const char* id) { return strtol(strchr(id, ':') + 1, nullptr, 16) - FIRST_BUS; }

static CUuuid uuidOf(int device) {
  CUuuid uuid = {};
  snprintf(uuid.bytes, sizeof uuid.bytes, "%d%s", device, getenv("NCCL_HOSTID") ?: "");
  return uuid;
}

API const char* cudaGetErrorString(cudaError_t) { return "the stand-in for CUDA lacks that"; }
API cudaError_t cudaDriverGetVersion(int* version) { return give(version, VERSION); }
API cudaError_t cudaRuntimeGetVersion(int* version) { return give(version, VERSION); }
API cudaError_t cudaGetDevice(int* device) { return give(device, current); }
API cudaError_t cudaSetDevice(int device) { return give(&current, device); }
API cudaError_t cudaGetDeviceCount(int* devices) { return give(devices, count()); }
API cudaError_t cudaDeviceGetByPCIBusId(int* to, const char* id) { return give(to, onBus(id)); }
API cudaError_t cudaDeviceCanAccessPeer(int* can, int, int) { return give(can, false); }
API cudaError_t cudaGetFuncBySymbol(cudaFunction_t* to, const void* it) { return give(to, it); }

API cudaError_t cudaDeviceGetPCIBusId(char* id, int bytes, int device) {
  snprintf(id, bytes, "0000:%02x:00.0", FIRST_BUS + device);
  return cudaSuccess;
}

API cudaError_t cudaDeviceGetAttribute(int* value, cudaDeviceAttr which, int) {
  switch (which) {
    case cudaDevAttrComputeCapabilityMajor: return give(value, MAJOR);
    case cudaDevAttrMultiProcessorCount: return give(value, PROCESSORS);
    case cudaDevAttrMaxSharedMemoryPerBlockOptin: return give(value, SHARED_BYTES);
    default: return give(value, 0);
  }
}

API cudaError_t cudaGetDeviceProperties(cudaDeviceProp* properties, int device) {
  *properties = {};
  properties->major = MAJOR;
  properties->multiProcessorCount = PROCESSORS;
  properties->totalGlobalMem = 80ull << 30;
  return give(&properties->uuid, uuidOf(device));
}

API cudaError_t cudaFuncGetAttributes(cudaFuncAttributes* attributes, const void*) {
  return give(attributes, cudaFuncAttributes{});
}

API cudaError_t cudaOccupancyMaxActiveBlocksPerMultiprocessorWithFlags(int* blocks, const void*,
                                                                       int, size_t, unsigned) {
  return give(blocks, 1);
}

SUCCEEDS(cudaGetLastError)
SUCCEEDS(cudaDeviceSetLimit, cudaLimit, size_t)
SUCCEEDS(cudaFuncSetAttribute, const void*, cudaFuncAttribute, int)

// The driver. NCCL passes a kernel's arguments as one buffer, whose place and size are in `extra`.
static int launch(const CUlaunchConfig* config, CUfunction, void**, void** extra) {
  std::vector<char> arguments((char*)extra[1], (char*)extra[1] + *(size_t*)extra[3]);
  return enqueue(config->hStream, [arguments] { runKernel(arguments); });
}

static int explain(int, const char** text) { return give(text, cudaGetErrorString(cudaSuccess)); }

#define DRIVER(name, parameters, result) {#name, (void*)+[] parameters -> int { return result; }}

API cudaError_t cudaGetDriverEntryPointByVersion(const char* name, void** function, unsigned,
                                                 unsigned long long,
                                                 cudaDriverEntryPointQueryResult* status) {
  static const std::map<std::string, void*> functions = {
      {"cuLaunchKernelEx", (void*)launch},
      {"cuGetErrorString", (void*)explain},
      {"cuGetErrorName", (void*)explain},
      DRIVER(cuDeviceGet, (CUdevice * to, int device), give(to, device)),
      DRIVER(cuDeviceGetAttribute, (int* to), give(to, 0)),
      DRIVER(cuDeviceGetUuid, (CUuuid * to, int device), give(to, uuidOf(device))),
      DRIVER(cuCtxGetCurrent, (CUcontext * to), give(to, intptr_t(current + 1))),
      DRIVER(cuCtxSetCurrent, (), CUDA_SUCCESS),
      DRIVER(anyOther, (), CUDA_ERROR_NOT_SUPPORTED),
  };
  if (status) *status = cudaDriverEntryPointSuccess;
  return give(function, functions.at(functions.count(name) ? name : "anyOther"));
}

// NVML, in which a device's handle is its index plus one.
using Handle = intptr_t;
API int nvmlInit_v2() { return 0; }
API const char* nvmlErrorString(int) { return cudaGetErrorString(cudaSuccess); }
API int nvmlDeviceGetCount_v2(unsigned* devices) { return give(devices, count()); }
API int nvmlDeviceGetHandleByIndex(unsigned index, Handle* to) { return give(to, index + 1); }
API int nvmlDeviceGetHandleByPciBusId(const char* id, Handle* to) { return give(to, onBus(id) + 1); }
API int nvmlDeviceGetIndex(Handle device, unsigned* index) { return give(index, device - 1); }
API int nvmlDeviceGetP2PStatus(Handle, Handle, int, int* status) { return give(status, 0); }
API int nvmlDeviceGetCurrPcieLinkGeneration(Handle, unsigned* to) { return give(to, 5); }
API int nvmlDeviceGetCurrPcieLinkWidth(Handle, unsigned* lanes) { return give(lanes, 16); }
API int nvmlDeviceGetPciInfo_v3() { return NVML_NOT_SUPPORTED; }
API int nvmlDeviceGetPciInfoExt() { return NVML_NOT_SUPPORTED; }
API int nvmlDeviceGetPcieLinkMaxSpeed() { return NVML_NOT_SUPPORTED; }

API int nvmlDeviceGetCudaComputeCapability(Handle, int* major, int* minor) {
  *minor = 0;
  return give(major, MAJOR);
}
