// How NCCL finds the tap, and why the tap never replaces another profiler.
//
// Hocket does not set NCCL_PROFILER_PLUGIN. It puts this library, under NCCL's default name, at the
// end of the library path. So any profiler that a variable or an nccl.conf names is loaded instead.
// Two kinds would come after us: one of the default name that is further on in the loader's search,
// and one inside a network plugin. If there is such a one, NCCL's look-ups here are passed to it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "profiler.h"

#define DEFAULT_NAME "/libnccl-profiler.so"
#define EXPORTED __attribute__((visibility("default")))

enum { TAP_VERSION = 4, VERSIONS = 16 };

EXPORTED const char hocket_tap_is_here = 1;  // another installation's tap is no other profiler
static void* others[VERSIONS + 1];           // its interface of each version
static int has_other;

static void consider(const char* path, int flags) {
  void* library = has_other ? NULL : dlopen(path, flags);
  if (!library) return;
  for (int version = 1; version <= VERSIONS && !dlsym(library, "hocket_tap_is_here"); version++) {
    char name[32];
    snprintf(name, sizeof name, "ncclProfiler_v%d", version);
    if ((others[version] = dlsym(library, name))) has_other = 1;
  }
  if (!has_other) dlclose(library);
}

static void search_folders(void* own) {
  Dl_serinfo size, *search;
  if (dlinfo(own, RTLD_DI_SERINFOSIZE, &size) || !(search = malloc(size.dls_size))) return;
  *search = size;
  unsigned folders = dlinfo(own, RTLD_DI_SERINFO, search) ? 0 : search->dls_cnt;
  for (Dl_serpath* each = search->dls_serpath; folders--; each++) {
    char path[4096];
    snprintf(path, sizeof path, "%s" DEFAULT_NAME, each->dls_name);
    consider(path, RTLD_NOW);
  }
  free(search);
}

static void search_cache(void) {
  int descriptor = open("/etc/ld.so.cache", O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return;
  size_t size = lseek(descriptor, 0, SEEK_END);
  char* cache = mmap(NULL, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
  close(descriptor);
  if (cache == MAP_FAILED) return;
  char* name = memmem(cache, size, DEFAULT_NAME, sizeof DEFAULT_NAME);
  char* before = name ? memrchr(cache, 0, name - cache) : NULL;
  if (before) consider(before + 1, RTLD_NOW);
  munmap(cache, size);
}

// The loader's lock is held during a constructor, so its list stands still.
static int loaded_nccl(struct link_map* last) {
  int version = 0, (*get_version)(int*);
  for (struct link_map* each = last; each && !version; each = each->l_prev) {
    void* library = dlopen(each->l_name, RTLD_LAZY | RTLD_NOLOAD);
    if (library && (get_version = dlsym(library, "ncclGetVersion"))) get_version(&version);
    if (library) dlclose(library);
  }
  return version;
}

// Earlier versions never use a network plugin's profiler, and later ones load it beside any other.
static void search_network_plugins(void* own) {
  struct link_map* each;
  if (dlinfo(own, RTLD_DI_LINKMAP, &each)) return;
  int version = loaded_nccl(each);
  if (version && (version < 22800 || version >= 23206)) return;
  while ((each = each->l_prev)) consider(each->l_name, RTLD_LAZY | RTLD_NOLOAD);
}

__attribute__((constructor)) static void find_other(void) {
  Dl_info place;
  void* own = dladdr(others, &place) ? dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD) : NULL;
  if (!own) return;
  search_folders(own);
  search_cache();
  search_network_plugins(own);
  dlerror();
}

// The loader calls an `ifunc` to learn the address of its symbol.
typedef void Symbol(void);
#define INTERFACE(version)                                                                  \
  static Symbol* find_##version(void) {                                                     \
    return has_other ? others[version] : version == TAP_VERSION ? (void*)&hocket_tap : NULL; \
  }                                                                                         \
  EXPORTED Symbol ncclProfiler_v##version __attribute__((ifunc("find_" #version)));

INTERFACE(1) INTERFACE(2) INTERFACE(3) INTERFACE(4) INTERFACE(5) INTERFACE(6)
INTERFACE(7) INTERFACE(8) INTERFACE(9) INTERFACE(10) INTERFACE(11) INTERFACE(12)
INTERFACE(13) INTERFACE(14) INTERFACE(15) INTERFACE(16)
