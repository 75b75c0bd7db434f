package cluster

import (
	"testing"
	"time"
)

func TestChangeThatNobodyAskedForIsNotConfirmedLate(t *testing.T) {
	w := quietWorld(t, 3)
	w.unasked = true
	w.change(w.leader(), false)
	forEach(w, (*host).kill)
	forEach(w, (*host).start)
	w.run(3 * time.Second)
	if confirmed := w.leader().member.Witness().Confirmed; confirmed.Index != 0 {
		w.fail("%v is confirmed", confirmed)
	}
}

func TestLateConfirmationDoesNotOutrankALaterWitness(t *testing.T) {
	w := quietWorld(t, 3)
	p := w.addFieldProcess()
	w.follower().kill()
	w.change(w.leader(), false)
	w.run(time.Second)
	between := copyDisks(w.hosts...)
	w.change(w.leader(), false)
	w.run(time.Second)
	p.setCut(true, w.hosts...)
	putBack(between, w.hosts...)
	forEach(w, (*host).start)
	w.run(3 * time.Second)
	p.setCut(false, w.hosts...)
	w.run(time.Second)
	w.expectStopped()
}

func TestLateConfirmationWaitsForRoom(t *testing.T) {
	w := quietWorld(t, 3)
	w.change(w.leader(), false)
	w.run(50 * ms)
	forEach(w, func(h *host) { h.disk.SetFull(true) })
	w.run(time.Second)
	w.follower().rejoin()
	w.settle(time.Second)
	forEach(w, func(h *host) { h.disk.SetFull(false); h.disk.Sync() })
	w.expect("a confirmation", time.Second, func() bool { return w.leader().member.Witness().Confirmed.Index != 0 })
}

func TestPermitOfAServerThatMissedTheRollbackMakesNoSecond(t *testing.T) {
	w := quietWorld(t, 3)
	late := w.follower()
	late.kill()
	check(w.call(10*time.Second, w.leader().member.AcceptRollback))
	first := w.leader().member.Witness().RolledBack
	late.start()
	check(w.call(5*time.Second, late.member.AcceptRollback))
	if late.member.Witness().RolledBack != first {
		w.fail("there was a second rollback")
	}
	check(w.call(5*time.Second, late.member.AcceptRollback))
	if late.member.Witness().RolledBack == first {
		w.fail("a new permit made no rollback")
	}
}
