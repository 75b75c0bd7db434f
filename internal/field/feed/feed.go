package feed

import "time"

// Prompt is the longest that a value may wait for its station and still count as having come at once.
const Prompt = 100 * time.Millisecond
