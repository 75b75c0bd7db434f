package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestLogIsSetAsideOnADiskWithNoHardLinks(t *testing.T) {
	t.Cleanup(func() { link = os.Link })
	link = func(string, string) error { return errors.ErrUnsupported }
	dir := t.TempDir()
	d := &File{path: writeSample(dir)}
	if err := d.keepAside(); err != nil {
		t.Fatal(err)
	}
	if kept := must(filepath.Glob(filepath.Join(dir, DivergedPattern))); len(kept) != 1 || !bytes.Equal(must(os.ReadFile(kept[0])), must(os.ReadFile(d.path))) {
		t.Errorf("the log is not in %v", kept)
	}
}
