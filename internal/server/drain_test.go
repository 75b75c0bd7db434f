package server

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestStoppingServerAnswersNewConnectionsWhileItIsUnready(t *testing.T) {
	hurry := make(chan struct{})
	defer close(hurry)
	s := newSite(t, 3, false, func(c *Config) { c.StopNotice, c.Hurry = time.Hour, hurry })
	s.startField()
	go s.stops[1]()
	testtool.Eventually(t, "it is unready", func() bool { return s.callServer(s.admin, 1, "GET /readyz", "", nil) != nil })
	time.Sleep(3 * quietPeriod)
	balancer := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := balancer.Post("http://"+s.configs[1].HTTP+"/v1/query", "application/json", strings.NewReader(`{"query": "sum(load)", "accuracy": 0, "deadline_ms": 10000}`))
	testtool.Must(t, err)
	defer response.Body.Close()
	if reply := string(testtool.MustGet(io.ReadAll(response.Body))); !strings.Contains(reply, `"answer"`) {
		t.Errorf("got %s", reply)
	}
}

func TestLoneServerGivesNoNotice(t *testing.T) {
	newSite(t, 1, false, func(c *Config) { c.StopNotice = time.Hour }).stops[1]()
}
