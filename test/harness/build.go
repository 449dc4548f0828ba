package harness

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
)

const (
	calibrationFile = "ledger/proof/calibrate.go"
	// These are the speeds that proof.Calibrate finds on a fast idle core.
	iterationsPerMillisecond, raceIterationsPerMillisecond = 1250, 950
	// omitDebugInfoFlag shortens each link. Stack traces and profiles do not need DWARF.
	omitDebugInfoFlag = "-ldflags=-w"
)

// releaseCalibrationFiles has the commits whose file is not calibrationFile.
var releaseCalibrationFiles = map[string]string{"b282e22": "proof/calibrate.go", "73e1cfb": "proof/calibrate.go"}

// Edit replaces the only occurrence of Search in a File under internal/.
type Edit struct{ File, Search, Replacement string }

var findModuleRoot = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(moduleFile))), nil
})

// GetModuleRoot returns the directory of go.mod.
func GetModuleRoot(t testing.TB) string {
	t.Helper()
	root, err := findModuleRoot()
	RequireNoError(t, err)
	return root
}

// BuildWithEdits returns the path of a pollard binary with the edits. The source tree is not changed.
func BuildWithEdits(t testing.TB, edits []Edit) string {
	t.Helper()
	return BuildPackageWithEdits(t, "./cmd/pollard", edits)
}

// BuildPackageWithEdits is BuildWithEdits for any main package, given by its path from the module's root.
func BuildPackageWithEdits(t testing.TB, packagePath string, edits []Edit) string {
	t.Helper()
	return buildPackage(t, packagePath, append(listProofEdits(false), edits...))
}

// RequireEditsMatch fails unless each edit's Search occurs once in today's source. It compiles nothing.
func RequireEditsMatch(t testing.TB, edits []Edit) {
	t.Helper()
	_, err := writeOverlay(GetModuleRoot(t), t.TempDir(), edits)
	RequireNoError(t, err)
}

// BuildUnedited returns the path of the binary that users build, which calibrates its proofs.
func BuildUnedited(t testing.TB) string {
	t.Helper()
	return buildPackage(t, "./cmd/pollard", nil)
}

func buildPackage(t testing.TB, packagePath string, edits []Edit) string {
	t.Helper()
	WaitForCapacity(t, DefaultProcessCount)
	root, directory := GetModuleRoot(t), t.TempDir()
	overlay, err := writeOverlay(root, directory, edits)
	RequireNoError(t, err)
	binary := filepath.Join(directory, filepath.Base(packagePath))
	RequireNoError(t, runTool(root, "go", "build", "-buildvcs=false", omitDebugInfoFlag, overlay, "-o", binary, packagePath))
	return binary
}

// writeOverlay writes the edited files into directory, and returns the flag of go build that selects them.
func writeOverlay(root, directory string, edits []Edit) (string, error) {
	changedPaths := map[string]string{}
	for index, edit := range edits {
		sourcePath := filepath.Join(root, "internal", edit.File)
		source, err := os.ReadFile(cmp.Or(changedPaths[sourcePath], sourcePath))
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), edit.Search); count != 1 {
			return "", fmt.Errorf("%s has %d occurrences of %q, expected 1: adapt the edit to the code", sourcePath, count, edit.Search)
		}
		changedPaths[sourcePath] = filepath.Join(directory, fmt.Sprint(index, ".edited"))
		if err := os.WriteFile(changedPaths[sourcePath], []byte(strings.Replace(string(source), edit.Search, edit.Replacement, 1)), 0o600); err != nil {
			return "", err
		}
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": changedPaths})
	return "-overlay=" + overlayPath, cmp.Or(err, os.WriteFile(overlayPath, overlay, 0o600))
}

// listProofEdits connects package testproof. It edits only packages that few others import, so the rest needs no second compilation.
func listProofEdits(hasRaceDetector bool) []Edit {
	const flagsFile, proverFile = "../cmd/pollard/chain_flags.go", "cluster/daemon/prover.go"
	const imports = `import ("github.com/pollard-pay/pollard/test/harness/testproof";`
	speed := iterationsPerMillisecond
	if hasRaceDetector {
		speed = raceIterationsPerMillisecond
	}
	return []Edit{
		{flagsFile, "import (", imports},
		{flagsFile, "proof.Calibrate(f.proofTime)", fmt.Sprintf("testproof.CountIterations(f.proofTime, %d, proof.Calibrate)", speed)},
		{proverFile, "import (", imports},
		{proverFile, "proof.NewProver(key)", "testproof.Prover{Prover: proof.NewProver(key)}"},
	}
}

// newReleaseProofEdit gives an earlier release, which lacks package testproof, the same fixed iteration count.
func newReleaseProofEdit(commit string) Edit {
	const signature = "func Calibrate(proofTime time.Duration) (uint64, error) {"
	return Edit{cmp.Or(releaseCalibrationFiles[commit], calibrationFile), signature, fmt.Sprintf(
		"%s if proofTime >= MinProofTime && proofTime <= MaxProofTime { return uint64(proofTime.Milliseconds()) * %d, nil }", signature, iterationsPerMillisecond)}
}

// Release is an earlier commit of this repository.
type Release struct{ SourceDirectory, Binary string }

// releaseBuilds maps a commit to the function that builds it once.
var releaseBuilds sync.Map

// BuildRelease builds commit from the Git history, once for all tests of the package. Without that history, it skips the test.
func BuildRelease(t testing.TB, commit string) Release {
	t.Helper()
	root := GetModuleRoot(t)
	if err := runTool(root, "git", "cat-file", "-e", commit+"^{commit}"); err != nil {
		t.Skipf("the test needs a Git checkout with commit %s: %v", commit, err)
	}
	WaitForCapacity(t, DefaultProcessCount)
	directory := filepath.Join(temporaryDirectory, commit)
	release := Release{SourceDirectory: directory, Binary: filepath.Join(directory, "pollard")}
	build, _ := releaseBuilds.LoadOrStore(commit, sync.OnceValue(func() error {
		archive := directory + ".tar"
		extractErr := cmp.Or(runTool(root, "git", "archive", "--prefix", commit+"/", "--output", archive, commit), runTool(temporaryDirectory, "tar", "-xf", archive))
		overlay, err := writeOverlay(directory, directory, []Edit{newReleaseProofEdit(commit)})
		// With -trimpath, the build cache does not depend on the temporary directory.
		return cmp.Or(extractErr, err, runTool(directory, "go", "build", "-buildvcs=false", omitDebugInfoFlag, "-trimpath", overlay, "-o", release.Binary, "./cmd/pollard"))
	}))
	RequireNoError(t, build.(func() error)())
	return release
}

// runTool keeps a build within the cores of one cluster.
func runTool(directory, name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	command.Dir = directory
	command.Env = append(command.Environ(), fmt.Sprint("GOMAXPROCS=", min(runtime.GOMAXPROCS(0), DefaultProcessCount*coresPerProcess)))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w\n%s", name, arguments[0], err, output)
	}
	return nil
}

// StartWithBinary is like Start, but `pollard up` and its processes run binary.
func StartWithBinary(t testing.TB, binary string, options Options) *Cluster {
	t.Helper()
	c := newTestCluster(t, t.TempDir(), options.countProcesses())
	c.Binary = binary
	c.Reopen(t, append(options.listArguments(), reserveBasePort(t))...)
	return c
}

// StartWithBinary is like Start, but the process runs binary from now on.
func (p *Process) StartWithBinary(t testing.TB, binary string) {
	t.Helper()
	p.Argv[0] = binary
	p.Start(t)
}
