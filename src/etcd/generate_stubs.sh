#!/bin/bash
# Usage: generate_stubs.sh OUTPUT_DIRECTORY
#
# Generates C++ gRPC stubs from the .proto files in Debian's etcd source package. The package is
# extracted instead of installed, because it depends on 148 others.
set -euo pipefail

mkdir -p "$1"
cd "$1"
apt-get -qq -o APT::Sandbox::User="$(id -un)" download golang-etcd-server-dev
dpkg-deb --fsys-tarfile golang-etcd-server-dev_*.deb |
  tar -x --wildcards --transform='s|.*/||' \
    '*/etcdserverpb/rpc.proto' '*/mvccpb/kv.proto' '*/authpb/auth.proto'
rm golang-etcd-server-dev_*.deb

# The Go and HTTP options would need further imports, and remora does not call the removed service.
sed -i -E \
  -e '/gogoproto|google\/api/d' \
  -e '/option \(google\.api\.http\)/,/};/d' \
  -e '/^service Cluster /,/^}/d' \
  -e 's|^import ".*/|import "|' \
  rpc.proto kv.proto auth.proto
# Lite messages have no descriptors, which every start of the CLI would register.
protoc --cpp_out=lite:. rpc.proto kv.proto auth.proto
protoc --plugin=protoc-gen-grpc="$(command -v grpc_cpp_plugin)" --grpc_out=. rpc.proto
