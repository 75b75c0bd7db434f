//go:build unix && !linux

package feedsocket

// askWaitingBytes is FIONREAD, which package unix lacks.
const askWaitingBytes = 0x4004667f
