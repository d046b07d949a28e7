#!/usr/bin/env bash
# Unpacks Debian's OpenStack, and the dependencies that this machine lacks, into build/openstack.
# Installing them would start a database and a message broker. Does nothing if they are unpacked.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly output_directory=build/openstack
readonly packages=({cinder,nova,glance,placement,neutron}-common keystone mariadb-server
  python3-{openstackclient,pymysql,libvirt} rabbitmq-server tempest cinder-tempest-plugin
  genisoimage)

[[ ! -d $output_directory ]] || exit 0
mkdir -p build
work_directory=$(mktemp --directory "$PWD/build/openstack.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
readonly root=$work_directory/root archives=$work_directory/archives

echo "Unpacking OpenStack in $output_directory" >&2
umask 022
mkdir -p "$archives/partial"
apt-get install -qq --yes --download-only --no-install-recommends -o Debug::NoLocking=true \
  -o "Dir::Cache=$work_directory" -o "APT::Sandbox::User=$(id --user --name)" "${packages[@]}"
# The sandbox overlays only /usr, into which Debian 12 has merged these directories.
for directory in bin lib sbin; do
  mkdir -p "$root/usr/$directory"
  ln -s "usr/$directory" "$root/$directory"
done
for archive in "$archives"/*.deb; do
  dpkg-deb --fsys-tarfile "$archive" | tar --extract --keep-directory-symlink --directory "$root"
done
/usr/bin/python3 -W ignore -m compileall -q -j 4 -s "$root" -p / "$root/usr/lib/python3"
mv "$root" $output_directory
