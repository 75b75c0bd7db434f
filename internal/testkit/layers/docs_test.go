package layers

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

var repository = os.DirFS(root)

// manual is the pages about today's product. The journal may name what has since gone.
var manual = []string{"README.md", "CHANGELOG.md", "docs/*.md", "docs/tasks/*.md", "audit/*.md"}

func read(name string) string { return string(testtool.MustGet(fs.ReadFile(repository, name))) }

// eachMention visits what the pattern's first group matches, in each of the pages.
func eachMention(t *testing.T, pages []string, pattern string, visit func(page, mention string)) {
	t.Helper()
	mentions, find := 0, regexp.MustCompile(pattern)
	for _, glob := range pages {
		for _, page := range testtool.MustGet(fs.Glob(repository, glob)) {
			for _, match := range find.FindAllStringSubmatch(read(page), -1) {
				mentions++
				visit(page, match[1])
			}
		}
	}
	if mentions == 0 {
		t.Fatalf("nothing in %v matches %s", pages, pattern)
	}
}

func filesEndingIn(t *testing.T, suffix string) (names []string) {
	t.Helper()
	testtool.Must(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if base := path.Base(name); (base == ".git" || base == "node_modules") && entry.IsDir() {
			return fs.SkipDir
		}
		if strings.HasSuffix(name, suffix) {
			names = append(names, name)
		}
		return err
	}))
	return names
}

func TestDocsNameOnlyPathsThatExist(t *testing.T) {
	const fromTheTop = `(?:^|[^\w/.-]|\./)((?:api|audit|client|clients|cmd|docs|internal|journal|packaging)(?:/[\w@-]+)+(?:\.\w+)?)`
	eachMention(t, manual, fromTheTop, func(page, name string) {
		if _, err := fs.Stat(repository, name); err != nil {
			t.Errorf("%s names %s, which does not exist", page, name)
		}
	})
}

func TestDocsNameOnlyScriptsThatExist(t *testing.T) {
	scripts := filesEndingIn(t, ".sh")
	eachMention(t, manual, `([\w-]+\.sh)\b`, func(page, name string) {
		if !slices.ContainsFunc(scripts, func(script string) bool { return path.Base(script) == name }) {
			t.Errorf("%s names %s, which does not exist", page, name)
		}
	})
}

func TestDocsNameOnlyTestsThatExist(t *testing.T) {
	var code strings.Builder
	for _, name := range filesEndingIn(t, "_test.go") {
		code.WriteString(read(name))
	}
	eachMention(t, manual, `\b((?:Test|Benchmark|Fuzz)[A-Z]\w+)`, func(page, name string) {
		if !strings.Contains(code.String(), "func "+name+"(") {
			t.Errorf("%s names %s, which does not exist", page, name)
		}
	})
}

func TestLinksLeadToTheirPageAndHeading(t *testing.T) {
	const relativeLink = `[^\w\]]\[[^\]]*\]\(([^):]+)\)` // and not a call of a generic function
	eachMention(t, append([]string{"journal/*.md", "journal/*/*.md"}, manual...), relativeLink, func(page, link string) {
		file, heading, _ := strings.Cut(link, "#")
		target := page
		if file != "" {
			target = path.Join(path.Dir(page), file)
		}
		if _, err := fs.Stat(repository, target); err != nil || heading != "" && !slices.Contains(anchors(read(target)), heading) {
			t.Errorf("%s links to %s, which does not exist", page, link)
		}
	})
}

func TestIndexLinksEveryPage(t *testing.T) {
	index := read("docs/README.md")
	for _, page := range filesEndingIn(t, ".md") {
		if name, ours := strings.CutPrefix(page, "docs/"); ours && name != "README.md" && !strings.Contains(index, "("+name+")") {
			t.Errorf("docs/README.md does not link %s", name)
		}
	}
}

func TestManualSaysWhatToDoAboutEachAlert(t *testing.T) {
	sections := anchors(read("docs/monitoring.md"))
	eachMention(t, []string{"packaging/alerts.yml"}, `- alert: (\w+)`, func(_, alert string) {
		if !slices.Contains(sections, strings.ToLower(alert)) {
			t.Errorf("docs/monitoring.md has no section for %s", alert)
		}
	})
}

// anchors names a page's headings as GitHub does.
func anchors(text string) (names []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return names
}
