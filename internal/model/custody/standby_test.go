package custody

import (
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// standBy does what a process does on hearing that it is displaced.
func (p *process) standBy() {
	p.displaced = true
	p.holder.Share("a")
	p.enrol(nil)
}

// takeBack does what it does on being welcomed again.
func (p *process) takeBack() { p.enrol(map[place]bool{{unit: 1, station: "a"}: true}) }

func TestCloneOfARunningMachineWaitsLikeAnyRival(t *testing.T) {
	withSite(t, func(w *world, first, _ *process) {
		clone := w.start("p", 1)
		if w.run(3 * time.Second); clone.reads(1) {
			t.Fatal("the clone did not wait for the first to let go")
		}
		first.standBy()
		if w.run(3 * time.Second); !clone.reads(1) || len(clone.holder.Shared()) == 0 {
			t.Fatal("the clone does not read, or keeps to no lease")
		}
		clone.cut(true)
		first.takeBack()
		w.run(Lease)
		clone.enrol(nil)
		if w.run(sharedWait); !first.reads(1) {
			t.Error("the first did not take its station back")
		}
	})
}

func TestCloneThatRestartsWaitsForTheLeaseOfItsTwin(t *testing.T) {
	withSite(t, func(w *world, first, _ *process) {
		clone := w.start("p", 1)
		w.run(2 * time.Second)
		first.standBy()
		w.expect(4*time.Second, 1, "p")
		first.end(true)
		clone.cut(true)
		w.start("p", 1)
		w.run(Lease)
		clone.standBy()
		w.expect(sharedWait, 1, "p")
	})
}

// replace has a second machine displace the first, which stays linked.
func (w *world) replace(first *process) (second *process) {
	second = w.start("p", 2)
	first.standBy()
	w.expect(4*time.Second, 1, "p")
	return second
}

func TestStandbyTakesOverFromAHolderThatRestartedWhileItWasAway(t *testing.T) {
	for _, gently := range []bool{false, true} {
		withSite(t, func(w *world, first, _ *process) {
			second := w.replace(first)
			first.cut(true)
			second.end(gently)
			w.run(5 * time.Second)
			second = w.start("p", 2)
			w.expect(2*time.Second, 1, "p")
			second.end(false)
			first.cut(false)
			first.takeBack()
			w.expect(sharedWait+2*time.Second, 1, "p")
		})
	}
}

func TestHolderLearnsOfAStandbyThatItDidNotMeetAtItsStart(t *testing.T) {
	withSite(t, func(w *world, first, _ *process) {
		first.cut(true)
		first.standBy()
		w.run(5 * time.Second)
		w.stopped("p")
		second := w.start("p", 2)
		w.expect(4*time.Second, 1, "p")
		first.cut(false)
		if w.run(3 * time.Second); len(second.holder.Shared()) == 0 {
			t.Error("the holder keeps to no lease")
		}
		second.end(false)
		first.takeBack()
		w.expect(sharedWait+2*time.Second, 1, "p")
	})
}

func TestOperatorsWordEndsTheLeaseOfAPairThatIsGone(t *testing.T) {
	withSite(t, func(w *world, first, _ *process) {
		second := w.replace(first)
		first.end(true)
		second.end(true)
		if w.run(5 * time.Second); !w.ledger.IsSwayedBy("p") {
			t.Error("the operator's word would be dropped as needless")
		}
		w.stopped("p")
		second = w.start("p", 2)
		if w.expect(3*time.Second, 1, "p"); len(second.holder.Shared()) > 0 {
			t.Error("it still keeps to a lease")
		}
	})
}

func TestReplacementReadsAfterABackupOfItsForerunnerIsRestored(t *testing.T) {
	withSite(t, func(w *world, first, _ *process) {
		saved := w.ledger.Save()
		second := w.replace(first)
		first.end(true)
		second.cut(true)
		second.standBy()
		w.run(5 * time.Second)
		w.change(func() { w.ledger = testtool.MustGet(Load(saved)) })
		second.cut(false)
		second.takeBack()
		w.expect(Lease, 1, "") // The forerunner may be a standby that is cut off.
		w.expect(sharedWait, 1, "p")
	})
}

func TestCloneOfAnEarlierDiskWaitsForItsTwinThatIsCutOff(t *testing.T) {
	for wait, move := range map[Wait]func(*world){waitsForItsName: func(*world) {}, {"b", "p", "a"}: func(w *world) { w.units[1] = "b" }} {
		withSite(t, func(w *world, p, _ *process) {
			folder := Claimant{Process: "p", Place: 1}
			copied := w.starts[folder]
			p.end(true)
			twin := w.start("p", 1)
			w.expect(3*time.Second, 1, "p")
			twin.cut(true)
			w.change(func() { move(w) })
			w.run(5 * time.Second)
			w.starts[folder] = copied
			clone := w.start("p", 1)
			w.expect(time.Minute, 1, "p", wait)
			twin.end(false)
			w.stopped("p")
			w.expect(3*time.Second, 1, w.owners[wait.Station])
			clone.end(false)
			w.start("p", 1)
			w.expect(3*time.Second, 1, w.owners[wait.Station])
		})
	}
}

func TestCloneWaitsForItsTwinThatOnlyAnotherServerHears(t *testing.T) {
	withSite(t, func(w *world, twin, _ *process) {
		twin.cut(true)
		twin.unlisted = []int{1, 2}
		twin.cut(false)
		w.run(5 * time.Second)
		clone := w.startOn(0, "p", 1, 0)
		w.run(10 * time.Second)
		twin.standBy()
		if w.run(3 * time.Second); !clone.reads(1) {
			t.Error("the clone does not read, although its twin has let go")
		}
	})
}

func TestHolderThatRestartsAsItsStandbyFirstReturnsDoesNotWaitForItself(t *testing.T) {
	withSite(t, func(w *world, first, _ *process) {
		first.cut(true)
		first.standBy()
		w.run(5 * time.Second)
		w.stopped("p")
		second := w.start("p", 2)
		w.expect(4*time.Second, 1, "p")
		second.end(false)
		first.cut(false)
		second = w.start("p", 2)
		second.holder.Hold("a", w.latest.devicesOf("a")[0])
		second.holder.Share("a")
		w.expect(4*time.Second, 1, "p")
	})
}

// The servers and the clone have the same bytes as after a loss of power.
func TestKnownBugCloneOfARunningDiskPassesForARestartWhileItsTwinIsCutOff(t *testing.T) {
	withSite(t, func(w *world, twin, _ *process) {
		twin.cut(true)
		delete(w.processes, "p") // The world would object to two readers.
		clone := w.start("p", 1)
		if w.run(time.Minute); !twin.reads(1) || !clone.reads(1) {
			t.Error("the bug is fixed: remove this test and its known issue")
		}
	})
}

func TestStandbyIsWaryOfASilentHolderUntilThatHasLetGo(t *testing.T) {
	for name, end := range map[string]func(*world, *process){
		"it returns":        func(_ *world, holder *process) { holder.cut(false) },
		"it restarts":       func(w *world, holder *process) { holder.end(false); w.start("p", 2).standBy() },
		"it is stated gone": func(w *world, holder *process) { holder.end(false); w.stopped("p") },
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(w *world, standby, _ *process) {
				holder := w.replace(standby)
				if holder.holder.IsWary("a") {
					t.Error("it is wary of one that has let go")
				}
				holder.cut(true)
				holder.standBy()
				standby.takeBack()
				for !standby.reads(1) {
					w.run(tick)
				}
				wasWary := standby.holder.IsWary("a")
				standby.end(false)
				standby = w.start("p", 1)
				if w.expect(time.Minute, 1, "p"); !wasWary || !standby.holder.IsWary("a") {
					t.Errorf("it was wary: %v, and is after a restart: %v", wasWary, standby.holder.IsWary("a"))
				}
				end(w, holder)
				if w.expect(4*time.Second, 1, "p"); !standby.holder.IsWary("a") {
					t.Error("it does not allow for the last replies")
				}
				if w.run(lastRepliesWithin); standby.holder.IsWary("a") {
					t.Error("it is still wary")
				}
			})
		})
	}
}

func TestNewStandbyDoesNotWaitForAStartWhoseMachineHasRestarted(t *testing.T) {
	for _, hasClaimed := range []bool{false, true} {
		withSite(t, func(w *world, dead, _ *process) {
			dead.end(false)
			w.run(5 * time.Second)
			restart := w.start("p", 1)
			if restart.displaced = true; hasClaimed {
				restart.takeBack()
			}
			standby := w.start("p", 2)
			standby.takeBack()
			w.run(500 * time.Millisecond)
			restart.standBy()
			if w.expect(4*time.Second, 1, "p"); !standby.reads(1) {
				t.Error("the standby does not read")
			}
		})
	}
}
