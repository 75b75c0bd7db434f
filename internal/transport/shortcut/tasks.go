package shortcut

// A turn takes up to mostOfLane tasks of each lane. The zero lane has no limit: it has the loop's own, such as taking on new connections.
const mostOfLane = 32

// Lane names callers who are alike, and whose tasks are done in order. Lanes take turns.
// A flood's replies come hundreds at a time, and a quiet caller would otherwise wait behind those twice: to be read, and for its reply.
type Lane struct {
	Owner string
	Pace  int
}

// task belongs to a call, unless that is nil.
type task struct {
	call *Call
	run  func()
}

// lanes has the tasks that wait. No lane in it is empty.
type lanes map[Lane][]task

// take appends the tasks of one turn.
func (l lanes) take(turn []task) []task {
	for lane, tasks := range l {
		taken := tasks
		if lane != (Lane{}) {
			taken = tasks[:min(len(tasks), mostOfLane)]
		}
		if turn, l[lane] = append(turn, taken...), tasks[len(taken):]; len(taken) == len(tasks) {
			delete(l, lane)
		}
		clear(taken)
	}
	return turn
}

// afterAll adds a task that is done once all the others have been.
func (l lanes) afterAll(run func()) {
	if len(l) == 0 {
		l[Lane{}] = nil
	}
	left := len(l)
	for lane, tasks := range l {
		l[lane] = append(tasks, task{run: func() {
			if left--; left == 0 {
				run()
			}
		}})
	}
}
