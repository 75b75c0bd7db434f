#!/bin/sh
set -e
getent group bracket >/dev/null || groupadd --system bracket
getent passwd bracket >/dev/null ||
	useradd --system --gid bracket --home-dir /var/lib/bracket --shell /usr/sbin/nologin bracket
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
	systemctl try-restart bracket@server bracket@station bracket@proxy bracket@publish
fi
