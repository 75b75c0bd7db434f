package record

import "context"

// Each visits every record that the filter takes, in no order. The visitor must not change or keep one.
func (l *Log) Each(ctx context.Context, f Filter, visit func(*Record)) (c Coverage) {
	v, ok := l.view(ctx, false, f.takes)
	if !ok {
		return stoppedAt(f.UntilMs)
	}
	visitAll := func(records []Record) {
		for i := range records {
			if f.takes(&records[i]) {
				visit(&records[i])
			}
		}
	}
	visitAll(v.waiting)
	l.eachSegment(ctx, &v, &f, &c, func(s *segment, _ bool) bool {
		for records := range s.read(f.overlaps, s.slotsFor(&f), f.words(), &c.Damaged) {
			visitAll(records)
		}
		return true
	})
	return c
}
