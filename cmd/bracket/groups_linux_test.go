package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestOperatorFollowsASwitchingUnderTLS(t *testing.T) {
	s := newAuditedSite(t)
	testtool.Must(t, os.WriteFile("feeders.csv", []byte("feeder,capacity\n17,200\n18,200\n19,200\n"), 0o600))
	testtool.Must(t, os.WriteFile("sources.csv", []byte("id,source\nt1,feed://1\nt2,feed://2\nt3,feed://3\n"), 0o600))
	s.run(s.admin, 0, "inventory", "patch", "sources.csv")
	s.start("station", "--server", s.address(0, 1)+","+s.address(1, 1)+","+s.address(2, 1), "--credentials", "site/yard", "--device-dir", "devices", "--feed", "feed.sock")
	field := &fedSite{meterSite: s.meterSite}
	feed := func() {
		for key := range 3 {
			field.write(fmt.Sprintf(`{"key": "%d", "value": 100}`+"\n", key+1))
		}
	}
	op9 := strings.TrimSpace(string(s.run(s.admin, 0, "token", "add", "op9", "--role", "operator")))
	s.run(s.admin, 1, "group", "patch", "feeders.csv")
	const full = "sum(oil)by(feeder)>0.9*capacity"
	testtool.Eventually(t, "the field is heard", func() bool { feed(); return s.command(op9, []int{0}, "query", full).Run() == nil })
	s.run(s.admin, 2, "question", "add", "full", full, "--every", "10s")
	expect := func(want string, servers ...int) {
		t.Helper()
		verdicts := func(r *api.Reply) (all []string) {
			for _, g := range r.Groups {
				all = append(all, g.Value+":"+string(g.Verdict))
			}
			return all
		}
		for _, server := range servers {
			testtool.Eventually(t, "the question and the query are answered", func() bool {
				var standing api.StandingStatus
				var reply api.Reply
				feed()
				_ = json.Unmarshal([]byte(s.get(server, "/v1/questions/full", op9)), &standing)
				_ = json.Unmarshal(s.run(op9, server, "query", full, "--json"), &reply)
				for _, r := range []*api.Reply{standing.Reply, &reply} {
					if r != nil && r.Status == api.Answer && fmt.Sprint(verdicts(r)) != want {
						t.Fatalf("server %d has %v, want %s: %+v", server+1, verdicts(r), want, r)
					}
				}
				return standing.Reply != nil && standing.Reply.Status == api.Answer && reply.Status == api.Answer
			})
		}
	}
	refused := func(token, says string, args ...string) {
		t.Helper()
		if out, err := s.command(token, []int{0, 1, 2}, args...).CombinedOutput(); err == nil || !strings.Contains(string(out), says) {
			t.Errorf("%v: %v, %s", args, err, out)
		}
	}
	expect("[17:no 18:no 19:no]", 0, 1, 2)
	refused(op9, "admin", "group", "set", "feeder=17", "capacity=400")
	refused(op9, `The nearest values are "19"`, "inventory", "set", `{id="t2"}`, "feeder=91")
	refused(s.admin, "question full", "group", "remove", "feeder=17")
	s.run(op9, 0, "inventory", "set", `{id="t2"}`, "feeder=17")
	s.run(s.admin, 0, "group", "set", "feeder=19", "capacity=110")
	expect("[17:yes 19:yes]", 2, 1, 0)
	crash(s.servers[0])
	s.run(s.admin, 1, "group", "set", "feeder=17", "capacity=400")
	expect("[17:no 19:yes]", 2, 1)
	if got := string(s.run(op9, 2, "group", "export", "feeder")); got != "feeder,capacity,exported_from_51a0e28c43a5c6e7\n17,400,\n18,200,\n19,110,\n" {
		t.Errorf("the export is %q", got)
	}
	if got := string(s.run(op9, 2, "audit")); !strings.Contains(got, "group feeder=17 capacity") {
		t.Errorf("the audit trail is %s", got)
	}
}
