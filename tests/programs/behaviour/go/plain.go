// Starts a child, and then catches SIGSYS, with no help from libc. An argument names another signal.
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
	signal.Notify(caught, syscall.SIGSYS, syscall.SIGUSR1)
	name := append(os.Args[1:], "SYS")[0]
	if err := exec.Command("/bin/sh", "-c", "kill -"+name+" $PPID").Run(); err != nil {
		panic(err)
	}
	fmt.Println(<-caught)
}
