package api

// Looseness is the width of all a reply's groups together. Its own bounds only span theirs.
func (r *Reply) Looseness() (width float64) {
	if len(r.Groups) == 0 {
		return r.High - r.Low
	}
	for i := range r.Groups {
		width += r.Groups[i].High - r.Groups[i].Low
	}
	return width
}
