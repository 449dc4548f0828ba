package objectstore

import (
	"slices"
	"strings"
	"testing"
)

func TestOpenNormalizesOrRefusesLocation(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:0")
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for location, expected := range map[string]string{"S3://ledger/a/b/": "s3://ledger/a/b", "s3://ledger": "s3://ledger", "/a/../b/": "/b"} {
		if objects, err := Open(location); err != nil || objects.String() != expected {
			t.Errorf("Open(%q) = %v, %v, expected %s", location, objects, err, expected)
		}
	}
	for location, expected := range map[string]string{"": "empty", "gs://ledger": `"gs"`, "s3://": "bucket", "s3://test:secret@ledger": "no credentials"} {
		if _, err := Open(location); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("error of Open(%q) is %v, expected %q and no secret", location, err, expected)
		}
	}
}

func TestDirectoryListsOnlyCompleteObjects(t *testing.T) {
	objects := directoryStore(t.TempDir())
	for _, name := range []string{"group/b", "group/a", "group/" + temporaryPrefix + "partial", "other/c"} {
		if err := objects.WriteObject(t.Context(), name, []byte(name)); err != nil {
			t.Fatal(err)
		}
	}
	if names, err := objects.ListObjects(t.Context(), "group"); err != nil || !slices.Equal(names, []string{"group/a", "group/b"}) {
		t.Fatalf("objects are %v, with error %v", names, err)
	}
	if _, err := (objects + "/group").ReadObject(t.Context(), "../other/c"); err == nil {
		t.Fatal("ReadObject read a file outside its directory")
	}
}
