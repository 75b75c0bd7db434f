package line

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

	"halden.example/bracket/internal/base/durable"
)

// visitorMark begins the name of a process that has Options.Visitor.
const visitorMark = "visitor-"

var ErrLineInUse = errors.New("another process on this machine, such as bracket check, is using its line")

// SharedProtocol is one whose devices cannot tell two processes of a machine apart.
type SharedProtocol interface {
	// Follow says that another process has used the line since this one did, and whether either of them is a visitor.
	// It reports whether the connection must be made anew.
	Follow(visit bool) (reconnect bool)
}

// Lock has the processes that share a device folder take turns on a line, one request at a time.
// So do the lines of one process that reach one device by different names.
type Lock struct {
	network *Network
	address string
	// A process holds queue while it waits for held, so that a busy holder cannot take two turns in a row.
	// The file of held names its last holder.
	queue, Held lease
	// unerased is the last holder's name, if this process could not write over it.
	name, unerased string
	used           bool
	// Signed says that the name was written, which a full disk prevents.
	Signed bool
	// placed says that the files are named by what the address has resolved to since the last connection was made.
	placed bool
}

// NewLock returns nil if there is no device folder.
func NewLock(n *Network, address string) *Lock {
	if n.Options.Dir == "" {
		return nil
	}
	l := &Lock{network: n, address: address, name: rand.Text()}
	if n.Options.Visitor {
		l.name = visitorMark + l.name
	}
	return l
}

func (l *Lock) place(ctx context.Context) error {
	host, port, _ := net.SplitHostPort(l.address)
	ips, err := l.network.Dialer.LookUp(ctx, host)
	if err != nil {
		return err
	}
	address := net.JoinHostPort(slices.MinFunc(ips, netip.Addr.Compare).String(), strings.TrimLeft(port, "0"))
	path := filepath.Join(l.network.Options.Dir, "lines", url.QueryEscape(address))
	l.queue, l.Held = NewLease(path+".queue"), NewLease(path)
	return nil
}

// take returns the name of another process that has held the lock since this one did, or "".
func (l *Lock) take(ctx context.Context) (other string, err error) {
	if !l.used {
		if err := durable.MkdirAll(filepath.Dir(l.Held.Path())); err != nil {
			return "", err
		}
	}
	// A visitor can wait, and a station of an earlier release would not notice its loss.
	evict := !l.network.Options.Visitor
	if err = l.queue.Take(ctx, evict); err == nil {
		err = l.Held.Take(ctx, evict)
		l.queue.Give()
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return "", ErrLineInUse
	}
	if err != nil {
		return "", err
	}
	last, err := os.ReadFile(l.Held.Path())
	if err != nil || string(last) == l.name || len(last) > 0 && string(last) == l.unerased {
		return "", err
	}
	if l.used {
		other = string(last)
	}
	if other == "" && l.Signed { // The file is new after an eviction.
		other = visitorMark
	}
	err = l.network.WriteFile(l.Held.Path(), os.O_TRUNC, []byte(l.name))
	if l.used, l.Signed, l.unerased = true, err == nil, ""; err != nil {
		l.unerased = string(last)
	}
	return other, err
}

func (n *Network) WriteFile(path string, flag int, text []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = n.Write(file, text)
	return errors.Join(err, file.Close())
}

// Lost reports whether another process has taken the line in the middle of this one's turn.
func (l *Lock) Lost() bool { return l != nil && l.Held.Flock != nil && l.Held.Lost() }

// share takes the line's lock, if it has one, and returns what gives it back.
func (l *line) share() (release func(), err error) {
	if l.Lock == nil {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(l.ctx, 3*l.connectWithin)
	defer cancel()
	if !l.connected || !l.Lock.placed {
		if err := l.Lock.place(ctx); err != nil && !l.connected {
			return func() {}, err
		}
		l.Lock.placed = true
	}
	other, err := l.Lock.take(ctx)
	switch {
	case errors.Is(err, ErrLineInUse):
		return l.Lock.Held.Give, err
	case err != nil && !l.lockFailed:
		slog.Warn("a check and a station cannot take turns on this line, so run only one of them, or mend --device-dir", "cause", err)
	}
	l.lockFailed = err != nil
	visit := strings.HasPrefix(other, visitorMark) || strings.HasPrefix(l.Lock.name, visitorMark)
	if other != "" && l.Protocol.(SharedProtocol).Follow(visit) {
		l.hangUp()
	}
	return l.Lock.Held.Give, nil
}
