#!/bin/bash
# unpack_debian.sh SUITE FOLDER PACKAGE...: unpacks packages of another Debian release in FOLDER, with all
# that they need, down to the C library. It uses apt's mirror and Debian's keys, and changes no system file.
set -euo pipefail
suite=$1 folder=$2
state=$(mktemp --directory)
trap 'rm -rf "$state"' EXIT
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep '/debian/$' | sed -n 1p)
chmod a+rx "$state" # apt downloads under an account of its own
mkdir -p "$state"/{lists,archives}/partial "$folder"
touch "$state/status"
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main" >"$state/sources.list"
cat >"$state/apt.conf" <<END
Dir::Etc { SourceList "$state/sources.list"; SourceParts "-"; };
Dir::State "$state";
Dir::State::status "$state/status";
Dir::Cache "$state";
Acquire::Languages "none";
#clear APT::Update;
END
apt-get -qq --config-file "$state/apt.conf" update --error-on=any
apt-get -qq --config-file "$state/apt.conf" install --download-only --no-install-recommends "${@:3}"
for package in "$state"/archives/*.deb; do dpkg --extract "$package" "$folder"; done
