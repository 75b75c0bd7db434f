#!/bin/sh
set -e
# For a removal, unlike an upgrade, dpkg passes "remove" and rpm passes 0.
if { [ "$1" = remove ] || [ "$1" = 0 ]; } && [ -d /run/systemd/system ]; then
	systemctl disable --now bracket@server bracket@station bracket@proxy bracket@publish
fi
