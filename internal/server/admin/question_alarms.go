package admin

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/standing"
	"halden.example/bracket/internal/server/standing/alarms"
)

// AcknowledgedAlarms is the result of an acknowledgement.
type AcknowledgedAlarms struct {
	Changed
	// Alarms has those that the request named, with whoever acknowledged each first.
	Alarms []api.Part `json:"alarms"`
}

func needLevel2(state *registry.State, what string) error {
	if state.LevelInForce() >= wire.Level2 {
		return nil
	}
	return rpc.Fail(http.StatusConflict, "old_level", "%s level %d, and this site is at level %d; nothing was changed. Upgrade every program, and run `bracket level raise %[2]d`",
		what, wire.Level2, state.LevelInForce())
}

func hasAlarmFields(q *api.Standing) bool {
	return q.ClearMargin != 0 || q.Severity != "" || len(q.Labels) > 0 || q.Each
}

// changeQuestion puts into the same entry what a change does to the question's alarms. wanted is nil for a removal.
func (a *Admin) changeQuestion(ctx context.Context, call *rpc.Call, wanted *api.Standing, prepare func(*registry.State) (*registry.Change, error)) (Changed, error) {
	var counted []alarms.Alarm
	changed, err := a.committer.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		change, err := prepare(state)
		if counted = nil; err != nil || change == nil || a.Scheduler == nil {
			return change, err
		}
		had, _ := state.Question(call.Name)
		if counted = a.Scheduler().AlarmsAfter(call.Name, had, wanted, time.Now().UnixMilli()); state.LevelInForce() >= wire.Level2 {
			change.Alarms = counted
		}
		return change, nil
	})
	if err == nil && counted != nil { // The log has none at level 1, and an older server skips them.
		a.Scheduler().TellAlarms(clock.Now(), counted)
	}
	return changed, err
}

func (a *Admin) acknowledge(ctx context.Context, call *rpc.Call) (any, error) {
	var seen api.Acknowledge
	if len(bytes.TrimSpace(call.Body)) > 0 {
		if err := rpc.DecodeJSON(call.Body, &seen); err != nil {
			return nil, err
		}
	}
	a.awaitAlarms(ctx, call.Name, seen)
	var result AcknowledgedAlarms
	var err error
	result.Changed, err = a.committer.change(ctx, call, func(state *registry.State) (_ *registry.Change, err error) {
		if err := needLevel2(state, "an acknowledgement needs"); err != nil {
			return nil, err
		}
		status, found := a.StandingStatus(call.Name)
		if !found {
			return nil, NoSuchQuestion(call.Name)
		}
		if result.Alarms, err = a.alarmsSeen(&status, seen); err != nil {
			return nil, err
		}
		change, now := new(registry.Change), api.Acknowledged{By: cmp.Or(call.Caller, call.Address), AtMs: time.Now().UnixMilli()}
		for i := range result.Alarms {
			part := &result.Alarms[i]
			if part.Acknowledged = state.Acknowledged(call.Name, part.Name(), part.Hold); part.Acknowledged == nil {
				if _, final := a.rivalsOf(call.Name, part); final.Transitions > part.Hold {
					part.Hold, part.RaisedAtMs, change.Alarms = final.Transitions, final.RaisedAtMs(), append(change.Alarms, final)
				}
				part.Acknowledged = &now
				change.Acknowledge = append(change.Acknowledge, registry.Acknowledgement{Question: call.Name, Part: part.Name(), Hold: part.Hold, Acknowledged: now})
			}
		}
		if change.Acknowledge == nil {
			return nil, nil
		}
		return change, nil
	})
	return result, err
}

// awaitAlarms allows for a leader that hears of a hold a moment after the server that showed it to the caller.
func (a *Admin) awaitAlarms(ctx context.Context, name string, seen api.Acknowledge) {
	const tries, every = 10, 50 * time.Millisecond
	for try := 0; try < tries && a.Registry.State().LevelInForce() >= wire.Level2; try++ {
		status, found := a.StandingStatus(name)
		if _, err := a.alarmsSeen(&status, seen); err == nil || !found || !clock.Sleep(ctx, every) {
			return
		}
	}
}

// rivalsOf allows for a hold that two servers have numbered at once. final gives it the number that would win.
func (a *Admin) rivalsOf(question string, p *api.Part) (_ standing.Rivals, final alarms.Alarm) {
	if a.Scheduler == nil {
		return standing.Rivals{Least: p.Hold, Greatest: p.Hold}, final
	}
	return a.Scheduler().RivalsOf(question, p.Name(), p.Hold)
}

func (a *Admin) alarmsSeen(status *api.StandingStatus, seen api.Acknowledge) ([]api.Part, error) {
	switch {
	case seen.Sensor != "" && !status.Each:
		return nil, rpc.Mistake("bad_question", "%s was added without each, so it has no alarm for a sensor", status.Name)
	case seen.Group != "" && status.Each:
		return nil, rpc.Mistake("bad_question", "%s has an alarm for each sensor, and no groups", status.Name)
	}
	name := cmp.Or(seen.Group, seen.Sensor)
	on := slices.DeleteFunc(status.Parts, func(p api.Part) bool { return p.Hold == 0 || name != "" && p.Name() != name })
	switch {
	case len(on) == 0 && name != "":
		return nil, rpc.Fail(http.StatusConflict, "not_holding", "%s has no alarm on for %.70q, so nothing was acknowledged", status.Name, name)
	case len(on) == 0:
		return nil, rpc.Fail(http.StatusConflict, "not_holding", "%s has no alarm on, so nothing was acknowledged", status.Name)
	case seen.Holds == nil:
		return on, nil
	}
	slices.Sort(seen.Holds)
	on = slices.DeleteFunc(on, func(p api.Part) bool {
		rivals, _ := a.rivalsOf(status.Name, &p)
		i, _ := slices.BinarySearch(seen.Holds, rivals.Least)
		return i == len(seen.Holds) || !rivals.Has(seen.Holds[i])
	})
	if len(on) == 0 {
		return nil, rpc.Fail(http.StatusConflict, "other_hold", "%s is not on with the hold that you saw, but with another, so nothing was acknowledged; look at it again", status.Name)
	}
	return on, nil
}
