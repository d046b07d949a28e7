// Temporary instrumentation: records events of each thread in a file below $REMORA_TRACE.
#pragma once

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <map>
#include <sstream>
#include <string>
#include <vector>

namespace remora::trace {

enum Kind : uint32_t { kHandler = 1, kSleep, kAppend, kReceive, kDurable, kAck, kCommit, kSubmit,
                       kComplete, kDemotion, kGuest };
struct Event {
  int64_t time_ns;
  uint32_t kind;
  uint32_t detail;
  uint64_t value;
  uint64_t key;
};
constexpr size_t kEventCount = 4 << 20;
inline thread_local Event* events = nullptr;
inline thread_local int64_t spin_end_ns = 0;
inline thread_local size_t event_count = 0;
inline thread_local FILE* names = nullptr;

inline long get_setting(const char* name, long default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atol(text) : default_value;
}

// $REMORA_VARIANTS lists bit masks, which take turns every 2^27 ns.
inline bool has_switch(long bit) {
  static const std::vector<long> kMasks = [] {
    const char* text = std::getenv("REMORA_VARIANTS");
    std::istringstream input(text != nullptr ? text : "0");
    std::vector<long> masks;
    for (long mask = 0; input >> mask;) masks.push_back(mask);
    return masks;
  }();
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return (kMasks[((time.tv_sec * 1'000'000'000 + time.tv_nsec) >> 27) % kMasks.size()] & bit) != 0;
}

inline void start_thread(const std::string& name) {
  const char* directory = std::getenv("REMORA_TRACE");
  if (directory == nullptr || !(name == "io0" || name == "io1" || name == "guest")) return;
  const std::string path = std::string(directory) + "/" + std::to_string(getpid()) + "." + name;
  const int file = open(path.c_str(), O_RDWR | O_CREAT, 0600);
  if (file < 0 || ftruncate(file, kEventCount * sizeof(Event)) != 0) return;
  events = static_cast<Event*>(mmap(nullptr, kEventCount * sizeof(Event), PROT_READ | PROT_WRITE,
                                    MAP_SHARED, file, 0));
  madvise(events, kEventCount * sizeof(Event), MADV_POPULATE_WRITE);
  names = std::fopen((path + ".names").c_str(), "w");
}

inline void record_event(Kind kind, uint32_t detail, uint64_t value, uint64_t key = 0) {
  if (events == nullptr) return;
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  events[event_count++ % kEventCount] = {time.tv_sec * 1'000'000'000 + time.tv_nsec, kind, detail,
                                         value, key};
}

inline void record_handler(const char* name, int64_t duration_ns) {
  if (events == nullptr || duration_ns < 1'500) return;
  thread_local std::map<const char*, bool> known;
  if (known.emplace(name, true).second) {
    std::fprintf(names, "%lu %s\n", reinterpret_cast<uintptr_t>(name), name);
    std::fflush(names);
  }
  record_event(kHandler, 0, duration_ns, reinterpret_cast<uintptr_t>(name));
}

}  // namespace remora::trace
