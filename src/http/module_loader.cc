#include "http/module_loader.h"

#include <dlfcn.h>

namespace remora::http {

absl::StatusOr<const Module*> load_module() {
  std::string errors;
  for (const char* path : {"$ORIGIN/remora-http.so", "$ORIGIN/../lib/remora/remora-http.so"}) {
    void* library = dlopen(path, RTLD_NOW | RTLD_LOCAL);
    if (void* symbol = library != nullptr ? dlsym(library, "remora_get_http_module") : nullptr) {
      return reinterpret_cast<decltype(&remora_get_http_module)>(symbol)();
    }
    errors += (errors.empty() ? "" : "; ") + std::string(dlerror());
  }
  return absl::NotFoundError(errors);
}

}  // namespace remora::http
