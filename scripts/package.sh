#!/usr/bin/env bash
# Usage: scripts/package.sh OUTPUT_DIRECTORY
# Builds remora, writes remora_VERSION_ARCH.deb to the directory, and prints that file's path.
# Also writes python3-remora-openstack_VERSION_all.deb there.
set -euo pipefail

if (($# != 1)); then
  echo "usage: $0 OUTPUT_DIRECTORY" >&2
  exit 2
fi
mkdir -p -- "$1"
output_directory=$(realpath -- "$1")
repository=$(cd "$(dirname "$0")/.." && pwd)
readonly output_directory repository

"$repository/scripts/install_packages.sh" package >&2
"$repository/scripts/build.sh" >&2

work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
umask 022
mkdir "$work_directory/remora"
cd "$work_directory/remora"
cp -r "$repository/packaging/debian" .
ln -s "$repository" source

read -r _ version < <(source/build/release/remora --version)
/usr/bin/python3 source/packaging/generate_manual.py "$version" generated \
  source/build/release/remora source/build/release/remora-bench
/usr/bin/python3 source/packaging/generate_examples.py generated/examples
cat >debian/changelog <<END
remora ($version) bookworm; urgency=medium

  * See changelog.gz.

 -- $(sed -n 's/^Maintainer: //p' debian/control)  $(date --rfc-email)
END
dpkg-buildpackage --build=binary --no-sign --no-pre-clean >&2

package_name=remora_${version}_$(dpkg --print-architecture).deb
mv "../$package_name" "../python3-remora-openstack_${version}_all.deb" "$output_directory"
echo "$output_directory/$package_name"
