#!/bin/sh
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
	systemctl disable --now bracket@server bracket@station bracket@proxy bracket@publish
fi
