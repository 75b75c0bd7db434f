package client

import (
	"encoding/json"
	"os"
	"strconv"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

// The Python client is held to the same table. Each server's reply has its place as its id, and Returns is the id that the caller gets.
func TestSituationsThatEveryClientMeets(t *testing.T) {
	var situations []struct {
		Name, Returns string
		Servers       []struct {
			Fault   string
			AfterMs int64 `json:"after_ms"`
			Reply   api.Reply
		}
	}
	testtool.Must(t, json.Unmarshal(testtool.MustGet(os.ReadFile("../clients/situations.json")), &situations))
	for _, situation := range situations {
		t.Run(situation.Name, func(t *testing.T) {
			t.Parallel()
			c, fakes := cluster(t, len(situation.Servers))
			request := aQuestion
			for i, s := range situation.Servers {
				switch s.Fault {
				case "dead":
					fakes[i].kill()
				case "paused":
					fakes[i].pause()
				default:
					s.Reply.ID = strconv.Itoa(i)
					fakes[i].reply.Store(&s.Reply)
					fakes[i].delay.Store(s.AfterMs * int64(time.Millisecond))
					c.streamed.servers[i].grace, c.single.servers[i].grace = time.Minute, time.Minute // a busy test machine must not look like silence
				}
				if s.Fault == "old connections refuse" {
					request.List = true // It goes by itself. A stream carries its own health checks.
					testtool.MustGet(c.Ask(t.Context(), request))
					fakes[i].refusing.Store(true)
				}
			}
			request.DeadlineMs = 3000
			if reply, err := c.Ask(t.Context(), request); err != nil || reply.ID != situation.Returns {
				t.Errorf("want the reply %q, got %+v, %v", situation.Returns, reply, err)
			}
		})
	}
}
