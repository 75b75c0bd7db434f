package linktest

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// A recording is a text file with a line that names its structs, one for the bytes of each sample, and one for what each field holds in them.
const (
	folder        = "testdata/links"
	structsPrefix = "structs "
	bytesPrefix   = "bytes "
)

// Recording reports whether tests should add the recordings that are missing. They never change one.
func Recording() bool { return os.Getenv("RECORD_LINKS") != "" }

// Recordings lists the files of one name, each of which was made when it had gained fields.
func Recordings(name string) []string {
	return testtool.MustGet(filepath.Glob(fmt.Sprintf("%s/%s-*.txt", folder, name)))
}

// Record adds a file to those.
func Record(t *testing.T, name string, lines []string) {
	t.Helper()
	testtool.Must(t, os.MkdirAll(folder, 0o755))
	last := 0 // Those from before the oldest release that can still connect are deleted.
	for _, file := range Recordings(name) {
		last = max(last, testtool.MustGet(strconv.Atoi(strings.TrimSuffix(file[strings.LastIndex(file, "-")+1:], ".txt"))))
	}
	file := fmt.Sprintf("%s/%s-%d.txt", folder, name, last+1)
	testtool.Must(t, os.WriteFile(file, []byte(strings.Join(lines, "\n")+"\n"), 0o644))
}

func checkRecordings(t *testing.T, of reflect.Type) {
	sent := samples(of)
	unrecorded := read(t, of, sent)
	for _, file := range Recordings(of.Name()) {
		paths := checkRecording(t, of, file)
		unrecorded = slices.DeleteFunc(unrecorded, func(f *field) bool { return slices.Contains(paths, f.path) })
	}
	if len(unrecorded) == 0 {
		return
	}
	if !Recording() {
		t.Fatalf("%s is in no recording: add one by running this test with RECORD_LINKS=1", unrecorded[0].path)
	}
	lines := []string{structsPrefix + strings.Join(slices.Compact(slices.Sorted(slices.Values(structsIn(of)))), " ")}
	for _, data := range sent {
		lines = append(lines, bytesPrefix+hex.EncodeToString(data))
	}
	for _, f := range read(t, of, sent) {
		lines = append(lines, f.path+":"+f.values)
	}
	Record(t, of.Name(), lines)
}

// checkRecording returns the paths of the fields that it has. Any others are newer, and must be read as zero.
func checkRecording(t *testing.T, of reflect.Type, file string) (paths []string) {
	var sent [][]byte
	want := map[string]string{}
	for line := range strings.SplitSeq(strings.TrimSuffix(string(testtool.MustGet(os.ReadFile(file))), "\n"), "\n") {
		if data, ok := strings.CutPrefix(line, bytesPrefix); ok {
			sent = append(sent, testtool.MustGet(hex.DecodeString(data)))
		} else if !strings.HasPrefix(line, structsPrefix) {
			path, values, _ := strings.Cut(line, ":")
			want[path], paths = values, append(paths, path)
		}
	}
	for _, f := range read(t, of, sent) {
		if values, recorded := want[f.path]; f.values != values && (recorded || f.set) {
			t.Errorf("%s: %s now reads as [%s ], and was sent as [%s ]. A struct may gain fields only at its end", file, f.path, f.values, values)
		}
		delete(want, f.path)
	}
	for path := range want {
		t.Errorf("%s: %s is no longer read. If it was only renamed, rename it in that file", file, path)
	}
	return paths
}

// field is what one field holds in all the samples. set says that some value is not zero.
type field struct {
	path, values string
	set          bool
}

func read(t *testing.T, of reflect.Type, sent [][]byte) (fields []*field) {
	byPath := map[string]*field{}
	for _, data := range sent {
		v, err := decode(of, data)
		if err != nil {
			t.Fatalf("%x cannot be read: %v. A struct may gain fields only at its end", data, err)
		}
		EachLeaf(v, func(path string, leaf reflect.Value) {
			if byPath[path] == nil {
				byPath[path] = &field{path: path}
				fields = append(fields, byPath[path])
			}
			f := byPath[path]
			f.values, f.set = fmt.Sprintf("%s %#v", f.values, leaf), f.set || !leaf.IsZero()
		})
	}
	return fields
}
