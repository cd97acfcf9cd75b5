// Starts children from several goroutines, and then catches SIGSYS. As a library, Go leaves that signal alone.
package main

/*
#cgo LDFLAGS: -ldl
#include <dlfcn.h>
#include <stdlib.h>

static int attach_if_asked(void) {
  const char* library = getenv("ATTACH_WITH");
  if (library == NULL) return 0;
  return ((int (*)(void*))dlsym(dlopen(library, RTLD_NOW), "farfence_attach"))(NULL);
}
*/
import "C"

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"
)

func must(err error) {
	if err != nil {
		panic(err)
	}
}

//export Start
func Start() {
	if C.attach_if_asked() != 0 {
		panic("cannot attach")
	}

	var group sync.WaitGroup
	for i := 0; i < 4; i++ {
		group.Add(1)
		go func() {
			defer group.Done()
			for j := 0; j < 5; j++ {
				must(exec.Command("/bin/true").Run())
			}
		}()
	}
	group.Wait()
	inherited, err := exec.Command("grep", "-E", "^Sig(Blk|Ign)", "/proc/self/status").Output()
	must(err)
	fmt.Print(string(inherited))
}

func main() {
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, syscall.SIGSYS)
	Start()
	must(syscall.Kill(os.Getpid(), syscall.SIGSYS))
	fmt.Println(<-caught)
}
