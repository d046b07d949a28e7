// Loads a shared library at the first call of one of its functions. A command that uses the command
// socket calls none of them, and loading them would be a third of its time.
//
// Each function has a trampoline of the same name, which jumps through its DelayedFunction. The
// linker discards the unused trampolines, and with --as-needed the libraries. x86-64 only.
#include <dlfcn.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>

namespace remora::cli {

struct DelayedFunction {
  std::atomic<void*> address;  // Initially that of resolve_and_jump.
  const char* name;
  const char* library_name;
};

// Thread-safe. Exits like the dynamic loader if the library or the function is missing.
extern "C" void* resolve_delayed_function(DelayedFunction& function) {
  constexpr int kLoaderExitCode = 127;
  const int saved_errno = errno;
  void* library = dlopen(function.library_name, RTLD_LAZY);
  void* address = library != nullptr ? dlsym(library, function.name) : nullptr;
  if (address == nullptr) {
    std::fprintf(stderr, "remora: %s\n", dlerror());
    std::_Exit(kLoaderExitCode);
  }
  function.address = address;
  errno = saved_errno;
  return address;
}

}  // namespace remora::cli

asm(R"(
  .pushsection .text
# %r11 points to the DelayedFunction. Preserves every register that can hold an argument.
resolve_and_jump:
  .irp register, rax, rdi, rsi, rdx, rcx, r8, r9
  push %\register
  .endr
  sub $512, %rsp
  fxsave (%rsp)
  mov %r11, %rdi
  call resolve_delayed_function
  mov %rax, %r11
  fxrstor (%rsp)
  add $512, %rsp
  .irp register, r9, r8, rcx, rdx, rsi, rdi, rax
  pop %\register
  .endr
  jmp *%r11

  .macro define_trampoline name, library_name
  .section .rodata.str1.1, "aMS", @progbits, 1
1:.asciz "\name"
2:.asciz "\library_name"
  .section .data.\name, "aw"
  .balign 8
3:.quad resolve_and_jump, 1b, 2b
  .section .text.\name, "ax"
  .globl \name
  .hidden \name
\name:
  lea 3b(%rip), %r11
  jmp *(%r11)
  .endm

  .include "delayed_functions.s"
  .popsection
)");
