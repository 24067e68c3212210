// Streams, events and graphs. A graph is a list of what was captured, and replays in that order.
#include <unistd.h>

#include <atomic>
#include <future>
#include <mutex>
#include <thread>

#include "stand_in.h"

using Work = std::function<void()>;
using Progress = std::shared_future<void>;

struct CUgraph_st {
  unsigned long long id;
  bool isOpen = true;
  std::vector<Work> steps;
};

struct CUevent_st {
  Progress progress;
  cudaGraph_t graph = nullptr;
};

// Its queue is a chain of promises, each of which brings some work and the next promise.
struct CUstream_st {
  struct Link {
    Work work;
    std::future<std::unique_ptr<Link>> next;
  };
  using Slot = std::promise<std::unique_ptr<Link>>;

  std::mutex lock;
  Slot end;
  Progress latest;
  cudaGraph_t graph = nullptr;

  void push(Work work) {
    std::lock_guard<std::mutex> held(lock);
    if (!latest.valid()) std::thread(serve, end.get_future()).detach();
    auto task = std::make_shared<std::packaged_task<void()>>(std::move(work));
    latest = task->get_future();
    Slot next;
    end.set_value(std::unique_ptr<Link>(new Link{[task] { (*task)(); }, next.get_future()}));
    end = std::move(next);
  }

  Progress progress() {
    std::lock_guard<std::mutex> held(lock);
    return latest;
  }

  static void serve(std::future<std::unique_ptr<Link>> next) {
    for (;;) {
      auto link = next.get();
      link->work();
      next = std::move(link->next);
    }
  }
};

static cudaStream_t real(cudaStream_t stream) {
  static auto* standard = new CUstream_st;
  return stream <= cudaStreamPerThread ? standard : stream;
}

static cudaGraph_t ifOpen(cudaGraph_t graph) { return graph && graph->isOpen ? graph : nullptr; }
static cudaGraph_t capture(cudaStream_t stream) { return ifOpen(real(stream)->graph); }

static cudaError_t await(const Progress& progress) {
  if (progress.valid()) progress.wait();
  return cudaSuccess;
}

cudaError_t enqueue(cudaStream_t stream, Work work) {
  if (capture(stream)) capture(stream)->steps.push_back(work);
  else real(stream)->push(work);
  return cudaSuccess;
}

API int __wrap_sched_yield() { return usleep(NAP_US); }

API cudaError_t cudaStreamCreateWithFlags(cudaStream_t* stream, unsigned) {
  *stream = new CUstream_st;
  return cudaSuccess;
}

API cudaError_t cudaStreamGetId(cudaStream_t stream, unsigned long long* id) {
  *id = uintptr_t(real(stream));
  return cudaSuccess;
}

API cudaError_t cudaStreamSynchronize(cudaStream_t stream) {
  return await(real(stream)->progress());
}

API cudaError_t cudaLaunchHostFunc(cudaStream_t stream, cudaHostFn_t function, void* data) {
  return enqueue(stream, std::bind(function, data));
}

API cudaError_t cudaEventCreate(cudaEvent_t* event) {
  *event = new CUevent_st;
  return cudaSuccess;
}

API cudaError_t cudaEventCreateWithFlags(cudaEvent_t* event, unsigned) {
  return cudaEventCreate(event);
}

API cudaError_t cudaEventDestroy(cudaEvent_t event) {
  delete event;
  return cudaSuccess;
}

API cudaError_t cudaEventRecord(cudaEvent_t event, cudaStream_t stream) {
  event->graph = capture(stream);
  event->progress = event->graph ? Progress() : real(stream)->progress();
  return cudaSuccess;
}

API cudaError_t cudaEventQuery(cudaEvent_t event) {
  bool isPending = event->progress.valid() &&
                   event->progress.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
  return isPending ? cudaErrorNotReady : cudaSuccess;
}

API cudaError_t cudaEventSynchronize(cudaEvent_t event) { return await(event->progress); }

API cudaError_t cudaStreamWaitEvent(cudaStream_t stream, cudaEvent_t event, unsigned) {
  if (ifOpen(event->graph)) real(stream)->graph = event->graph;
  if (capture(stream) || cudaEventQuery(event) == cudaSuccess) return cudaSuccess;
  return enqueue(stream, std::bind(await, event->progress));
}

API cudaError_t cudaStreamBeginCapture(cudaStream_t stream, cudaStreamCaptureMode) {
  static std::atomic<unsigned long long> graphs;
  real(stream)->graph = new CUgraph_st{++graphs};
  return cudaSuccess;
}

API cudaError_t cudaStreamEndCapture(cudaStream_t stream, cudaGraph_t* graph) {
  (*graph = real(stream)->graph)->isOpen = false;
  return cudaSuccess;
}

API cudaError_t cudaStreamIsCapturing(cudaStream_t stream, cudaStreamCaptureStatus* status) {
  *status = capture(stream) ? cudaStreamCaptureStatusActive : cudaStreamCaptureStatusNone;
  return cudaSuccess;
}

API cudaError_t cudaStreamGetCaptureInfo(cudaStream_t stream, cudaStreamCaptureStatus* status,
                                         unsigned long long* id, cudaGraph_t* graph,
                                         const cudaGraphNode_t**, const cudaGraphEdgeData**,
                                         size_t* nodes) {
  if (id && capture(stream)) *id = capture(stream)->id;
  if (graph) *graph = capture(stream);
  if (nodes) *nodes = 0;
  return cudaStreamIsCapturing(stream, status);
}

// A graph needs no instance here.
API cudaError_t cudaGraphLaunch(cudaGraphExec_t graph, cudaStream_t stream) {
  for (const Work& step : cudaGraph_t(graph)->steps) enqueue(stream, step);
  return cudaSuccess;
}

SUCCEEDS(cudaStreamDestroy, cudaStream_t)
SUCCEEDS(cudaThreadExchangeStreamCaptureMode, cudaStreamCaptureMode*)
SUCCEEDS(cudaStreamUpdateCaptureDependencies, cudaStream_t, cudaGraphNode_t*,
         const cudaGraphEdgeData*, size_t, unsigned)
SUCCEEDS(cudaGraphAddEventRecordNode, cudaGraphNode_t*, cudaGraph_t, const cudaGraphNode_t*, size_t,
         cudaEvent_t)
SUCCEEDS(cudaGraphAddDependencies, cudaGraph_t, const cudaGraphNode_t*, const cudaGraphNode_t*,
         const cudaGraphEdgeData*, size_t)
SUCCEEDS(cudaUserObjectCreate, cudaUserObject_t*, void*, cudaHostFn_t, unsigned, unsigned)
SUCCEEDS(cudaGraphRetainUserObject, cudaGraph_t, cudaUserObject_t, unsigned, unsigned)
