package line

import (
	"encoding/json"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"time"
)

// mostCounted tells a count from the time at which its file was made.
const mostCounted = 1e8

// Record keeps what the devices of a line owe, for whoever has the line next: this process after its readers were
// closed, its next run, or a check beside it. No reply can show how many more are to come, so that must be handed on.
//
// Each device has a file beside the line's lock. A full disk still takes an empty file, whose time then says how many
// replies are owed, though not to what. If that fails too, the debts last as long as the Network.
// A file is synced only as its device falls silent, so a crash of the machine may lose the one request that was under way.
//
// Its methods need the line's turn.
type Record struct {
	network *Network
	lock    *Lock
	address string
	failed  bool
}

type recordKey struct{ address, device string }

// remembered is a device's debts as this process last knew them, and what its files then said.
type remembered struct{ debts, files stored }

type stored struct {
	text string
	// count overrides text unless it is zero. Its seconds are the count, and the rest tells one writing from another.
	count time.Time
}

// NewRecord takes the line's lock, which is nil if there is no device folder.
func NewRecord(n *Network, lock *Lock, address string) *Record {
	return &Record{network: n, lock: lock, address: address}
}

// Path names a device's file, or is empty if the line has none.
func (r *Record) Path(device string) string {
	if r.lock == nil || r.lock.Held.Flock == nil || !r.lock.Held.Locked() {
		return ""
	}
	return r.lock.Held.Path() + ".debts-" + device
}

// Load begins each turn. It decodes into debts, which must be a zero value, what any process last saved for a device.
// If only their number could be saved, it returns that as unlisted. If nothing is known, found is false.
func (r *Record) Load(device string, debts any) (unlisted uint64, found bool) {
	known := r.recall(device)
	if path := r.Path(device); path != "" {
		if files, err := readStored(path); err == nil && (files.text != known.files.text || !files.count.Equal(known.files.count)) {
			known.debts, known.files = files, files
			r.network.records.Store(recordKey{r.address, device}, known)
		}
	}
	if !known.debts.count.IsZero() {
		return uint64(known.debts.count.Unix()), true
	}
	return 0, json.Unmarshal([]byte(known.debts.text), debts) == nil
}

// Secure syncs a device's file after each of the first few requests in a row that it has left unanswered.
// A device that stays dead must not wear out the disk.
func (r *Record) Secure(device string, unanswered int) {
	const mostSynced = 16
	if path := r.Path(device); path != "" && 0 < unanswered && unanswered <= mostSynced {
		r.network.syncSoon(path)
	}
}

// syncSoon works in the background, one file at a time, so that a disk that hangs holds up no line.
func (n *Network) syncSoon(path string) {
	if _, waits := n.unsynced.LoadOrStore(path, nil); waits {
		return
	}
	go func() {
		n.syncing.Lock()
		defer n.syncing.Unlock()
		n.unsynced.Delete(path)
		if file, err := os.Open(path); err == nil { // Save has told of a folder that fails.
			_ = errors.Join(n.Sync(file), file.Close())
		}
	}()
}

func (r *Record) recall(device string) remembered {
	value, _ := r.network.records.Load(recordKey{r.address, device})
	known, _ := value.(remembered)
	return known
}

func countPath(path string) string { return path + ".count" }

func readStored(path string) (stored, error) {
	if info, err := os.Stat(countPath(path)); err == nil && uint64(info.ModTime().Unix()) < mostCounted {
		return stored{count: info.ModTime()}, nil
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	first, _, _ := strings.Cut(string(text), "\n")
	return stored{text: first}, err
}

// Save comes before each request leaves, with that request among the debts, and at the end of the turn.
// It fails only if the line is no longer this process's to use.
func (r *Record) Save(device string, debts any, count uint64) error {
	if r.lock.Lost() {
		return ErrLineInUse
	}
	text, err := json.Marshal(debts)
	if err != nil {
		panic(err)
	}
	known := r.recall(device)
	known.debts = stored{text: string(text)}
	if path := r.Path(device); path != "" {
		if known.files, err = r.write(path, text, count, !known.files.count.IsZero()); err != nil && !r.failed {
			slog.Warn("the next process on this line may take this one's replies for its own; mend --device-dir", "cause", err)
		}
		r.failed = err != nil
	}
	r.network.records.Store(recordKey{r.address, device}, known)
	if r.lock.Lost() {
		return ErrLineInUse
	}
	return nil
}

// write returns what the files say afterwards.
func (r *Record) write(path string, text []byte, count uint64, counted bool) (stored, error) {
	// One write, with no truncation, leaves a whole first line whenever the process ends.
	err := r.network.WriteFile(path, 0, append(text, '\n'))
	if err == nil && counted {
		err = os.Remove(countPath(path))
	}
	if err == nil {
		return stored{text: string(text)}, nil
	}
	file, err := os.OpenFile(countPath(path), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		err = errors.Join(file.Close(), os.Chtimes(file.Name(), time.Time{}, time.Unix(int64(min(count, mostCounted-1)), rand.Int64N(1e9))))
	}
	files, _ := readStored(path)
	return files, err
}
