#!/usr/bin/env bash
# Builds a small x86-64 Linux guest from Debian's packages: build/guest/{vmlinuz,initrd,root.ext4}.
# Needs no root. Does nothing if the guest is newer than its sources.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly source_directory=tests/qemu/guest
readonly output_directory=build/guest
readonly packages=(busybox-static e2fsprogs fio linux-image-cloud-amd64 postgresql-15
  qemu-guest-agent)
# In dependency order.
readonly modules=(virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci
  virtio_blk virtio_console)
PATH+=:/usr/sbin:/sbin

if [[ -d $output_directory && -z $(find "$0" $source_directory -newer $output_directory) ]]; then
  exit 0
fi

mkdir -p build
work_directory=$(mktemp --directory "$PWD/build/guest.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
readonly root=$work_directory/root initrd=$work_directory/initrd result=$work_directory/result

extract_packages() {
  local archives=$work_directory/archives
  mkdir -p "$archives/partial"
  # With an empty status file, apt downloads every dependency.
  apt-get install -qq --download-only --no-install-recommends -o Debug::NoLocking=true \
    -o Dir::State::status=/dev/null -o "Dir::Cache=$work_directory" \
    -o "APT::Sandbox::User=$(id --user --name)" "${packages[@]}"
  for archive in "$archives"/*.deb; do dpkg-deb --extract "$archive" "$root"; done
}

build_initrd() {
  mkdir -p "$initrd"/{bin,dev,modules,root}
  cp "$root/bin/busybox" "$initrd/bin"
  cp $source_directory/initrd_init.sh "$initrd/init"
  for index in "${!modules[@]}"; do
    cp "$(find "$root/lib/modules" -name "${modules[index]}.ko")" "$initrd/modules/$index.ko"
  done
  (cd "$initrd" && find . | bin/busybox cpio -o -H newc) >"$result/initrd"
}

build_root_image() {
  rm -rf "${root:?}"/{boot,lib/modules,usr/share/{doc,locale,man,perl}} \
    "$root"/usr/lib/postgresql/*/lib/bitcode "$root"/usr/lib/*/lib{LLVM,z3}*
  mkdir -p "$root"/{busybox,dev,mnt,proc,run,sys,tmp}
  for applet in $("$root/bin/busybox" --list); do ln -s /bin/busybox "$root/busybox/$applet"; done
  ln -sf busybox "$root/bin/sh"
  ln -s /proc/mounts "$root/etc/mtab"
  printf '%s\n' root:x:0:0::/:/bin/sh postgres:x:100:100::/tmp:/bin/sh >"$root/etc/passwd"
  printf '%s\n' root:x:0: postgres:x:100: >"$root/etc/group"
  cp $source_directory/init.sh "$root/init"
  mke2fs -q -t ext4 -O ^has_journal -d "$root" "$result/root.ext4" 512M >/dev/null
}

echo "Building the guest in $output_directory" >&2
umask 022
mkdir "$result"
extract_packages
cp "$root"/boot/vmlinuz-* "$result/vmlinuz"
build_initrd
build_root_image
rm -rf $output_directory
mv "$result" $output_directory
