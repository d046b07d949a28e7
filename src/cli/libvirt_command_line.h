#pragma once

#include "cli/command_definition.h"
#include "libvirt/hot_plug.h"
#include "libvirt/libvirt_hook.h"

namespace remora::cli {

struct LibvirtArguments {
  libvirt::LibvirtHookArguments hook;
  libvirt::HotPlugArguments hot_plug;
};

// Defines `remora libvirt-hook` and `remora domain`. `common` and `arguments` outlive the commands.
void add_libvirt_commands(CLI::App& app, CommonArguments& common, LibvirtArguments& arguments);

}  // namespace remora::cli
