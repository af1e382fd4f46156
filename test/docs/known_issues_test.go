package docs

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

const (
	knownIssuesPath = "docs/known-issues.md"
	scenariosPath   = "test/known/testdata/scenarios.txt"
)

var (
	entryFields = []string{"Condition", "Effect", "Remedy", "Tests"}

	knownTestPattern   = regexp.MustCompile(`(?m)^func (TestKnownIssue[A-Z]\w*)\(`)
	scenarioPattern    = regexp.MustCompile(`(?m)^\w+/\w+`)
	knownRecipePattern = regexp.MustCompile(`(?m)^test-known:.*\n(?:\t.*\n)*`)
	testsLinePattern   = regexp.MustCompile(`(?m)^- \*\*Tests:\*\*.*`)
	// noTestsPattern matches the field of an entry that states why it has no test.
	noTestsPattern  = regexp.MustCompile(`(?m)^- \*\*Tests:\*\* None\. \w`)
	codeSpanPattern = regexp.MustCompile("`([^`]+)`")
	// strayItemPattern matches a list item that is no field of an entry.
	strayItemPattern = regexp.MustCompile(`(?m)^- [^*].*`)
)

// listKnownTests returns the directory of each Go test of a known issue, and "" for each scenario.
func listKnownTests(files fs.FS) (directories map[string]string, _ error) {
	scenarios, err := fs.ReadFile(files, scenariosPath)
	if err != nil {
		return nil, err
	}
	directories = map[string]string{}
	for _, name := range scenarioPattern.FindAllString(string(scenarios), -1) {
		directories[name] = ""
	}
	return directories, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if (err == nil) && entry.IsDir() && strings.HasPrefix(entry.Name(), ".") && (name != ".") {
			return fs.SkipDir
		}
		if (err != nil) || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(files, name)
		for _, match := range knownTestPattern.FindAllSubmatch(source, -1) {
			directories[string(match[1])] = "./" + path.Dir(name)
		}
		return err
	})
}

// parseKnownIssues returns the names of the tests that page lists, and its malformed entries.
func parseKnownIssues(page string) (testNames, problems []string) {
	for _, item := range strayItemPattern.FindAllString(page, -1) {
		problems = append(problems, fmt.Sprintf("%q is no field of an entry", item))
	}
	for _, entry := range strings.Split(page, "\n### ")[1:] {
		title, _, _ := strings.Cut(entry, "\n")
		for _, field := range entryFields {
			if !strings.Contains(entry, "\n- **"+field+":** ") {
				problems = append(problems, fmt.Sprintf("entry %q lacks the field %s", title, field))
			}
		}
		matches := codeSpanPattern.FindAllStringSubmatch(testsLinePattern.FindString(entry), -1)
		if (len(matches) == 0) && !noTestsPattern.MatchString(entry) {
			problems = append(problems, fmt.Sprintf("entry %q names no test", title))
		}
		for _, match := range matches {
			testNames = append(testNames, match[1])
		}
	}
	return testNames, problems
}

// compareKnownIssues returns the differences between the page and the tests that `make test-known` runs.
func compareKnownIssues(t *testing.T, files fs.FS) []string {
	page, err := fs.ReadFile(files, knownIssuesPath)
	require.NoError(t, err)
	makefile, err := fs.ReadFile(files, "Makefile")
	require.NoError(t, err)
	directories, err := listKnownTests(files)
	require.NoError(t, err)

	listedNames, problems := parseKnownIssues(string(page))
	for _, name := range listedNames {
		_, exists := directories[name]
		if !exists {
			problems = append(problems, fmt.Sprintf("%s is listed, but is no expected-failure test", name))
		}
	}
	recipeWords := strings.Fields(string(knownRecipePattern.Find(makefile)))
	for _, name := range slices.Sorted(maps.Keys(directories)) {
		if !slices.Contains(listedNames, name) {
			problems = append(problems, fmt.Sprintf("%s has no entry", name))
		}
		if (directories[name] != "") && !slices.Contains(recipeWords, directories[name]) {
			problems = append(problems, fmt.Sprintf("make test-known does not run %s in %s", name, directories[name]))
		}
	}
	return problems
}

func TestEntriesEqualExpectedFailureTests(t *testing.T) {
	require.Empty(t, compareKnownIssues(t, os.DirFS("../..")), "in %s", knownIssuesPath)
}

func TestComparisonOfKnownIssuesFindsEachDifference(t *testing.T) {
	const fields = "- **Condition:** c\n- **Effect:** e\n- **Remedy:** r\n"
	page := "# Title\n\n- A bare item\n" +
		"\n### Listed\n\n" + fields + "- **Tests:** `TestKnownIssueListed`, `s3/listed`, `s3/absent`\n" +
		"\n### Reasoned\n\n" + fields + "- **Tests:** None. It is reasoned.\n" +
		"\n### Unexplained\n\n" + fields + "- **Tests:** None.\n" +
		"\n### Untested\n\n" + fields
	files := fstest.MapFS{
		knownIssuesPath: {Data: []byte(page)},
		scenariosPath:   {Data: []byte("# AREA/NAME\ns3/listed intermittent\ns3/unlisted\n")},
		"Makefile":      {Data: []byte("test-known:\n\tgo test ./a\n\nother:\n\tgo test ./b\n")},
		"a/a_test.go":   {Data: []byte("func TestKnownIssueListed(t *testing.T) {}\n")},
		"b/b_test.go":   {Data: []byte("func TestKnownIssueUnlisted(t *testing.T) {}\n")},
	}
	require.Equal(t, []string{
		`"- A bare item" is no field of an entry`,
		`entry "Unexplained" names no test`,
		`entry "Untested" lacks the field Tests`,
		`entry "Untested" names no test`,
		"s3/absent is listed, but is no expected-failure test",
		"TestKnownIssueUnlisted has no entry",
		"make test-known does not run TestKnownIssueUnlisted in ./b",
		"s3/unlisted has no entry",
	}, compareKnownIssues(t, files))
}
