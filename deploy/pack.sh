#!/bin/sh
# This script writes a tar archive to be unpacked at one host's root directory. The archive holds the binary, the
# configuration, a systemd unit for each of the host's nodes, and the keys of those nodes only.
set -eu
[ $# -eq 2 ] || { echo "usage: $0 CONFIG_DIR HOST > HOST.tar" >&2; exit 2; }
config=$1 host=$2 deploy=$(dirname "$0")

nodes=$(tr -d '[]' < "$config/network.toml" |
	awk -F'"' -v host="$host" '/^ *name *=/ { name = $2 } /^ *http *=/ { sub(/:[0-9]+$/, "", $2); if ($2 == host) print name }')
[ -n "$nodes" ] || { echo "no node of $config/network.toml is on $host; spell the host as it does" >&2; exit 1; }

root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
units=$root/etc/systemd/system
mkdir -p "$root/usr/local/bin" "$root/etc/keelhaul/keys" "$root/etc/keelhaul/shipped" "$root/etc/sysusers.d" \
	"$units/keelhaul.target.wants"
install -m 755 "$deploy/../bin/keelhaul" "$root/usr/local/bin"
install -m 644 "$deploy/keelhaul@.service" "$deploy/keelhaul.target" "$units"
install -m 644 "$config/genesis.json" "$config/network.toml" "$config"/*.crt "$root/etc/keelhaul"
echo 'u keelhaul - "Keelhaul nodes"' > "$root/etc/sysusers.d/keelhaul.conf"
for node in $nodes; do
	install -m 600 "$config/keys/$node".* "$root/etc/keelhaul/keys"
	# With this file, the node refuses to start here once it has moved away.
	echo "$host" > "$root/etc/keelhaul/shipped/$node"
	ln -s ../keelhaul@.service "$units/keelhaul.target.wants/keelhaul@$node.service"
done
# Directories are left out, so that unpacking changes no directory's owner or mode.
(cd "$root" && find . ! -type d | tar -c --owner=0 --group=0 -T -)
