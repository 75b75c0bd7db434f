package clock

// Due is a value and the time at which it is due.
type Due[T any] struct {
	At    Time
	Value T
}

// Queue is for container/heap, and has the soonest first. Read that before heap.Pop, which returns nil to spare an allocation.
type Queue[T any] []Due[T]

func (q Queue[T]) Len() int           { return len(q) }
func (q Queue[T]) Less(i, j int) bool { return q[i].At < q[j].At }
func (q Queue[T]) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }

// Push is for heap.Push.
func (q *Queue[T]) Push(x any) { *q = append(*q, x.(Due[T])) }

// Pop is for heap.Pop.
func (q *Queue[T]) Pop() any { *q = (*q)[:len(*q)-1]; return nil }
