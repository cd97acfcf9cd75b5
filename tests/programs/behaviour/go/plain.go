// Starts a child, and then catches SIGSYS, with no help from libc.
package main

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

func main() {
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, syscall.SIGSYS)
	if err := exec.Command("/bin/sh", "-c", "kill -SYS $PPID").Run(); err != nil {
		panic(err)
	}
	fmt.Println(<-caught)
}
