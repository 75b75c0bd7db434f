package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestWhatAServerSaysOfACancelledLineLeavesItReady(t *testing.T) {
	for age, lines := range map[string]string{
		"this release": "2 200 {}\n" + `1 503 {"code":"unavailable"}` + "\n",
		"an older one": `2 400 {"code":"bad_json"}` + "\n1 102 " + answered + "\n1 200 " + answered + "\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &streamer{}
			p := newPool([]string{"a"}, func(s *server) carrier {
				c.server = s
				return &detour{stream: c, posts: &posts{}}
			})
			c.current = &stream{streamer: c, waiting: map[uint64]func([]byte, error){}, more: newSignal()}
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(time.Second, cancel)
			if _, _, err := p.ask(ctx, aQuestion, nil); !errors.Is(err, context.Canceled) {
				t.Errorf("got %v", err)
			}
			if synctest.Wait(); !strings.HasSuffix(string(c.current.unsent), ` {"cancel":1}`+"\n") {
				t.Errorf("it wrote %s", c.current.unsent)
			}
			_ = c.current.receive(strings.NewReader(lines))
			if s := c.server; s.health() != ready || s.owed.Load() != 0 || c.current.owes() {
				t.Errorf("a server of %s has the health %d, and owes %d replies", age, s.health(), s.owed.Load())
			}
		})
	}
}
