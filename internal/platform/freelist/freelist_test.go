package freelist

import (
	"runtime"
	"testing"
	"time"
	"weak"
)

func TestOnlyAnObjectThatIsIdleForAWholeCycleIsDropped(t *testing.T) {
	list := List[int]{isWatching: true}
	idle, used := new(1), new(2)
	list.objects = []*int{idle, used}
	list.idleCount = 2
	list.Put(list.Get())
	list.dropIdle()
	if first, second := list.Get(), list.Get(); first != used || *second != 0 {
		t.Errorf("got the values %d and %d, expected the used object and a new one", *first, *second)
	}
}

func TestCollectionsFreeAnUnusedObject(t *testing.T) {
	var list List[[64]byte]
	object := list.Get()
	pointer := weak.Make(object)
	list.Put(object)
	for deadline := time.Now().Add(time.Minute); pointer.Value() != nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the list still holds the object")
		}
		runtime.GC()
	}
	runtime.KeepAlive(&list)
}
