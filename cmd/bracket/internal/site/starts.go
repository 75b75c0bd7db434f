package site

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/gofrs/flock"

	"halden.example/bracket/internal/base/durable"
)

const (
	keptStarts = 256
	// A start's id has its number in the folder above so many random bits. That is zero if the folder did not take it.
	randomBits = 36
)

// starts is the latest that a process has made with one device folder, oldest first. A clone lacks those since its disk was copied.
type starts []uint64

// inTurn keeps processes that start together with one folder from undoing each other's files. One that is stuck holds nobody up for long.
func inTurn(dir string, do func()) {
	const longest, lookEvery = 5 * time.Second, 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), longest)
	defer cancel()
	lock := flock.New(filepath.Join(dir, "starts.lock"))
	if durable.MkdirAll(dir) == nil {
		_, _ = lock.TryLockContext(ctx, lookEvery) // A folder that takes no lock takes no other file either, and do warns of that.
		defer func() { _ = lock.Close() }()
	}
	do()
}

// noteStart gives a new start's id, once the folder has it.
func noteStart(dir, process string) (id uint64, earlier starts) {
	file := filepath.Join(dir, fmt.Sprintf("starts-%x.json", xxhash.Sum64String(process)))
	if content, err := os.ReadFile(file); err == nil && json.Unmarshal(content, &earlier) != nil {
		earlier = nil
	}
	unlisted, number := rand.Uint64N(1<<randomBits)|1, uint64(1)
	if len(earlier) > 0 {
		number += earlier[len(earlier)-1] >> randomBits
	}
	id = number<<randomBits | unlisted
	content, _ := json.Marshal(append(slices.Clone(earlier[max(0, len(earlier)+1-keptStarts):]), id)) // Numbers always encode.
	if err := durable.WriteFile(file, content); err != nil {
		slog.Warn("this start cannot be noted, so a clone of this machine could pass for its restart", "file", file, "cause", err)
		return unlisted, earlier
	}
	return id, earlier
}

// lacks reports whether a start that had the folder's place was made with another copy of it.
func (s starts) lacks(id uint64) bool {
	isForgotten := len(s) > 0 && id>>randomBits < s[0]>>randomBits
	return id>>randomBits != 0 && !isForgotten && !slices.Contains(s, id)
}
