package layers

import (
	"io/fs"
	"path"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestEachCaseThatIsExpectedToFailHasAKnownIssue(t *testing.T) {
	issues := read("docs/known-issues.md")
	for _, name := range testtool.MustGet(fs.Glob(repository, "known/*.case")) {
		if !strings.Contains(issues, "(../"+name+")") {
			t.Errorf("docs/known-issues.md does not link %s", path.Base(name))
		}
	}
}
