// Makes calls that a run's filter would trap, with every signal blocked, and prints what it sees. Then it
// runs its arguments three times: by fork, by posix_spawn and by exec. It is built with several C libraries.
#define _GNU_SOURCE
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static void check(int holds, const char* what) {
  if (holds) return;
  perror(what);
  exit(1);
}

static void await(pid_t child) {
  int status = -1;
  check(waitpid(child, &status, 0) == child && status == 0, "the child");
}

static void on_signal(int number) { printf("caught %d\n", number); }

int main(int argc, char** argv) {
  setbuf(stdout, NULL);
  check(signal(SIGUSR1, on_signal) != SIG_ERR && raise(SIGUSR1) == 0, "SIGUSR1");
  check(sigaction(SIGSYS, &(struct sigaction){.sa_handler = SIG_DFL}, NULL) == 0, "SIGSYS");
  sigset_t all, before;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, &before);

  char self[4096] = {0};
  check(readlink("/proc/self/exe", self, sizeof self - 1) > 0, "readlink");
  puts(self);
  if (argc < 2) return 0;

  pid_t child = fork();
  if (child == 0) {
    sigprocmask(SIG_SETMASK, &before, NULL);
    check(execvp(argv[1], argv + 1) == 0, "exec");
  }
  await(child);
  sigprocmask(SIG_SETMASK, &before, NULL);
  check(posix_spawnp(&child, argv[1], NULL, NULL, argv + 1, environ) == 0, "posix_spawn");
  await(child);
  check(execvp(argv[1], argv + 1) == 0, "exec");
}
