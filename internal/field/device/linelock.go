package device

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halden.example/bracket/internal/durable"
)

// visitorMark begins the name of a process that has Options.Visitor.
const visitorMark = "visitor-"

var errLineInUse = errors.New("another process on this machine, such as bracket check, is using its line")

// sharedProtocol is one whose devices cannot tell two processes of a machine apart.
type sharedProtocol interface {
	// follow says that another process has used the line since this one did, and whether either of them is a visitor.
	// It reports whether the connection must be made anew.
	follow(visit bool) (reconnect bool)
}

// lineLock has the processes that share a device folder take turns on a line, one request at a time.
// So do the lines of one process that reach one device by different names.
type lineLock struct {
	network *Network
	address string
	// A process holds queue while it waits for held, so that a busy holder cannot take two turns in a row.
	// The file of held names its last holder.
	queue, held lease
	name        string
	used        bool
	// signed says that the name was written, which a full disk prevents.
	signed bool
	// placed says that the files are named by what the address has resolved to since the last connection was made.
	placed bool
}

// newLineLock returns nil if there is no device folder.
func newLineLock(n *Network, address string) *lineLock {
	if n.options.Dir == "" {
		return nil
	}
	l := &lineLock{network: n, address: address, name: rand.Text()}
	if n.options.Visitor {
		l.name = visitorMark + l.name
	}
	return l
}

func (l *lineLock) place(ctx context.Context) error {
	host, port, _ := net.SplitHostPort(l.address)
	ips, err := l.network.dialer.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return err
	}
	for i, ip := range ips {
		ips[i] = ip.Unmap()
	}
	address := net.JoinHostPort(slices.MinFunc(ips, netip.Addr.Compare).String(), strings.TrimLeft(port, "0"))
	path := filepath.Join(l.network.options.Dir, "lines", url.QueryEscape(address))
	l.queue, l.held = newLease(path+".queue"), newLease(path)
	return nil
}

// take returns the name of another process that has held the lock since this one did, or "".
func (l *lineLock) take(ctx context.Context) (other string, err error) {
	if !l.used {
		if err := durable.MkdirAll(filepath.Dir(l.held.Path())); err != nil {
			return "", err
		}
	}
	// A visitor can wait, and a station of an earlier release would not notice its loss.
	evict := !l.network.options.Visitor
	if err = l.queue.take(ctx, evict); err == nil {
		err = l.held.take(ctx, evict)
		l.queue.give()
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return "", errLineInUse
	}
	if err != nil {
		return "", err
	}
	last, err := os.ReadFile(l.held.Path())
	if err != nil || string(last) == l.name {
		return "", err
	}
	if l.used {
		other = string(last)
	}
	if other == "" && l.signed { // The file is new after an eviction.
		other = visitorMark
	}
	err = l.network.writeFile(l.held.Path(), os.O_TRUNC, []byte(l.name))
	l.used, l.signed = true, err == nil
	return other, err
}

func (n *Network) writeFile(path string, flag int, text []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = n.write(file, text)
	return errors.Join(err, file.Close())
}

// lost reports whether another process has taken the line in the middle of this one's turn.
func (l *lineLock) lost() bool { return l != nil && l.held.Flock != nil && l.held.lost() }

// share takes the line's lock, if it has one, and returns what gives it back.
func (l *line) share() (release func(), err error) {
	if l.lock == nil {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(l.ctx, 3*l.connectWithin)
	defer cancel()
	if !l.connected || !l.lock.placed {
		if err := l.lock.place(ctx); err != nil && !l.connected {
			return func() {}, err
		}
		l.lock.placed = true
	}
	other, err := l.lock.take(ctx)
	switch {
	case errors.Is(err, errLineInUse):
		return l.lock.held.give, err
	case err != nil && !l.lockFailed:
		slog.Warn("a check and a station cannot take turns on this line, so run only one of them, or mend --device-dir", "cause", err)
	}
	l.lockFailed = err != nil
	visit := strings.HasPrefix(other, visitorMark) || strings.HasPrefix(l.lock.name, visitorMark)
	if other != "" && l.protocol.(sharedProtocol).follow(visit) {
		l.hangUp()
	}
	return l.lock.held.give, nil
}
