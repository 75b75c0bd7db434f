package feedsocket

import "golang.org/x/sys/unix"

const askWaitingBytes = unix.SIOCINQ
