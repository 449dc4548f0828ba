package objectstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

func TestNormalizeAcceptsOnlyUnambiguousLocations(t *testing.T) {
	for location, expected := range map[string]string{
		"S3://ledger/a//b/": "s3://ledger/a/b", "s3://ledger": "s3://ledger", "s3://ledger/../other": "s3://ledger/other", "/a/../b:c/": "/b:c",
	} {
		if actual, err := Normalize(location); err != nil || actual != expected {
			t.Errorf("Normalize(%q) = %v, %v, expected %s", location, actual, err, expected)
		}
	}
	for location, expected := range map[string]string{
		" ": "empty", "gs://ledger": `"gs"`, "s3://": "bucket", "s3:///ledger": "bucket", "s3://test:secret@ledger": "no credentials",
		"s3:/ledger/prefix": "mistyped", "s3:ledger": "mistyped", "S3//ledger": "mistyped", `s3:\\ledger`: "mistyped", "test:secret@host:/backup": "mistyped",
		"~/backup": "not expanded", "$BACKUP/ledger": "not expanded",
	} {
		if _, err := Normalize(location); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("error of Normalize(%q) is %v, expected %q and no secret", location, err, expected)
		}
	}
}

func TestDirectoryListsOnlyCompleteObjects(t *testing.T) {
	objects := directoryStore(t.TempDir())
	for _, name := range []string{"group/b/c/d", "group/a", "group/" + temporaryPrefix + "partial", "other/c"} {
		if err := objects.WriteObject(t.Context(), name, []byte(name)); err != nil {
			t.Fatal(err)
		}
	}
	if names, err := objects.ListChildren(t.Context(), "group"); err != nil || !slices.Equal(names.ListNames(), []string{"a", "b"}) {
		t.Fatalf("children are %v, with error %v", names, err)
	}
	if _, err := (objects + "/group").ReadObject(t.Context(), "../other/c"); err == nil {
		t.Fatal("ReadObject read a file outside its directory")
	}
}

func TestDirectoryCreatesAnObjectOnce(t *testing.T) {
	objects := directoryStore(t.TempDir())
	if err := objects.CreateObject(t.Context(), "group/name", []byte("first")); err != nil {
		t.Fatal(err)
	}
	if err := objects.CreateObject(t.Context(), "group/name", []byte("second")); !errors.Is(err, ErrExists) {
		t.Fatalf("the second creation returned %v, expected ErrExists", err)
	}
	if data, err := objects.ReadRange(t.Context(), "group/name", 1, 3); err != nil || string(data) != "irs" {
		t.Fatalf("the range is %q with error %v, expected a part of the first content", data, err)
	}
	if _, err := objects.ReadRange(t.Context(), "group/name", 3, 3); err == nil {
		t.Fatal("ReadRange succeeded past the end")
	}
	if _, err := objects.ReadObject(t.Context(), "group/absent"); !errors.Is(err, ErrNotFound) {
		t.Fatalf("reading an absent object returned %v, expected ErrNotFound", err)
	}
}

func TestConcurrentCreationsWithoutHardLinksHaveOneWinner(t *testing.T) {
	const objectCount, writerCount = 10, 8
	objects := directoryStore(t.TempDir())
	for objectIndex := range objectCount {
		name, errs := fmt.Sprintf("group/%d", objectIndex), make([]error, writerCount)
		var group sync.WaitGroup
		for writer := range errs {
			group.Go(func() { errs[writer] = objects.createWithoutLink(name, []byte{byte(writer)}) })
		}
		group.Wait()
		data, err := objects.ReadObject(t.Context(), name)
		if err != nil {
			t.Fatal(err)
		}
		for writer, err := range errs {
			if isWinner := writer == int(data[0]); isWinner && err != nil || !isWinner && !errors.Is(err, ErrExists) {
				t.Fatalf("the object is that of writer %d, and the writers returned %v", data[0], errs)
			}
		}
	}
	if names, err := objects.ListChildren(t.Context(), "group"); err != nil || len(names) != objectCount {
		t.Fatalf("the children are %v with error %v, expected %d objects", names, err, objectCount)
	}
}

func TestCreationWithoutHardLinksCompletesAnInterruptedOne(t *testing.T) {
	objects := directoryStore(t.TempDir())
	if err := errors.Join(objects.createWithoutLink("name", []byte("first")), os.Remove(filepath.Join(string(objects), "name"))); err != nil {
		t.Fatal(err)
	}
	err := objects.createWithoutLink("name", []byte("second"))
	if data, readErr := objects.ReadObject(t.Context(), "name"); !errors.Is(err, ErrExists) || string(data) != "first" {
		t.Fatalf("the second creation returned %v, and the object is %q with error %v", err, data, readErr)
	}
}

func TestDirectoryRemovesAnObjectWithItsEmptyDirectories(t *testing.T) {
	objects := directoryStore(t.TempDir())
	err := errors.Join(objects.createWithoutLink("group/old/name", nil), objects.WriteObject(t.Context(), "group/new/name", nil))
	for range 2 {
		err = errors.Join(err, objects.RemoveObject(t.Context(), "group/old/name"))
	}
	if names, listErr := objects.ListChildren(t.Context(), "group"); err != nil || listErr != nil || !slices.Equal(names.ListNames(), []string{"new"}) {
		t.Fatalf("the children are %v with the errors %v and %v, expected only new", names, err, listErr)
	}
}
