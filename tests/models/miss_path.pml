/* One page of a partition, as docs/miss-path.md describes it: a thread that reads and writes it, two workers,
 * eviction, and a discard under a hold. Each line is one step that others can see, unless it is atomic.
 *
 * spin checks that the thread reads its latest write, and that it never sleeps for ever. Timers would hide a
 * lost wake-up, so there are none, and the network repeats old replies but loses none.
 * Each BUG_ name breaks one rule of the protocol. `check` requires spin to find every one. */

mtype = { absent, loading, installing, clean, unprotecting, dirty, dropping, moving };

/* The daemon. A page's contents are a number, which is also their version. */
mtype state = absent;
bool awaited, resident_bit;
byte version;
bool closed, locked, discarding;
byte inside;
bool any_waiting, fault_waits, waits_on_protection, serve_asked;

/* The kernel, the process and the network. */
bool mapped, writable, hold, hold_awaited, asleep, reported, reported_protection;
byte contents, latest, last_write;
byte request;        /* The version that a donor is about to send. */
byte old_reply;      /* One that it has sent before. */
#ifndef SURPRISES
#define SURPRISES 1
#endif
byte surprises = SURPRISES; /* Old reports, old replies and discards yet to come. */

#define in_call_or_order (state == installing || state == unprotecting || state == dropping || state == moving)
#define wake atomic { asleep = false; reported = false }
#define lock atomic { !locked -> locked = true }
#define unlock atomic { closed = false; locked = false }

inline pass_or_lock() {
  atomic { passed = !closed; inside = inside + passed };
  if :: passed :: else -> lock fi
}
inline leave() {
  if :: atomic { passed -> passed = false; inside-- } :: else -> unlock fi
}
inline change(from, to) {
  atomic { won = state == from; if :: won -> state = to :: else fi }
}
inline wake_after_calls() {
  atomic { serve_asked = serve_asked || any_waiting }
}

/* Loader::claim_page. */
inline claim() {
  change(loading, installing);
  if
  :: won ->
    delivering = true;
#ifndef BUG_VERSION_NOT_CHECKED_AFTER_CLAIM
    outdated = version != v
#endif
  :: else
  fi
}

/* Loader::demand. */
inline demand() {
#ifdef BUG_VERSION_READ_BEFORE_OCCUPYING
  v = version;
#endif
  atomic { served = state == absent; if :: served -> state = loading; awaited = true :: else fi };
  if
  :: served ->
#ifndef BUG_VERSION_READ_BEFORE_OCCUPYING
    v = version;
#endif
    if :: v == 0 -> claim() :: else -> atomic { request = (v > request -> v : request) } fi
  :: else
  fi
}

/* Partition::run: the system calls, outside the gate and the lock, and then their books. */
inline run_errands() {
  if
  :: delivering ->
    if
    :: outdated
    :: else -> atomic { assert(!mapped); mapped = true; writable = false; contents = v; wake }
    fi;
    pass_or_lock();
#ifndef BUG_WORD_BEFORE_BITS
    resident_bit = !outdated;
#endif
    atomic { assert(state == installing); state = (outdated -> absent : clean); awaited = false };
#ifdef BUG_WORD_BEFORE_BITS
    resident_bit = !outdated;
#endif
    leave();
    if :: outdated -> wake :: else fi;
    wake_after_calls()
  :: lifting ->
    atomic { assert(mapped); writable = true; wake };
    pass_or_lock();
    atomic { assert(state == unprotecting); state = dirty };
    leave();
    wake_after_calls()
  :: else
  fi
}

/* Faults::try_plain, inside the gate. */
inline try_plain() {
#ifndef BUG_HOLD_CHECKED_OUTSIDE_GATE
  held = hold;
#endif
  seen = (held || discarding -> moving : state);
  if
  :: seen == absent -> demand()
  :: seen == loading -> served = true
  :: seen == clean && protection -> atomic { change(clean, unprotecting); lifting = won; served = won }
  :: seen == unprotecting && protection -> served = true
  :: else
  fi
}

/* Faults::serve, under the lock. */
inline serve_locked() {
#ifndef BUG_WAIT_NOT_ANNOUNCED
  any_waiting = true;
#endif
  atomic { served = hold; hold_awaited = hold_awaited || hold };
  seen = (discarding -> moving : state);
  if
  :: served
  :: else ->
    if
    :: seen == absent -> demand()
    :: seen == clean && protection -> atomic { change(clean, unprotecting); lifting = won }
    :: seen == dirty && protection -> atomic { writable = true; wake }
    :: (seen == clean || seen == unprotecting || seen == dirty) && !protection -> atomic { assert(mapped); wake }
    :: seen == installing || seen == dropping || seen == moving ->
      atomic { fault_waits = true; waits_on_protection = waits_on_protection || protection }
    :: else
    fi
  fi;
  atomic { any_waiting = fault_waits; unlock }
}

active [2] proctype worker() {
  bool passed, won, held, protection, served, delivering, outdated, lifting;
  mtype seen;
  byte v;
end:
  do
  :: if
     :: if
        :: atomic { reported -> reported = false; protection = reported_protection }
        :: atomic { surprises > 0 -> surprises--; if :: protection = true :: skip fi }
        fi;
#ifdef BUG_HOLD_CHECKED_OUTSIDE_GATE
        held = hold;
#endif
        atomic { passed = !closed; inside = inside + passed };
        if :: passed -> try_plain(); leave() :: else fi;
        if :: served :: else -> lock; serve_locked() fi
     :: atomic { serve_asked -> serve_asked = false };
        lock;
        if
        :: atomic { fault_waits -> protection = waits_on_protection; fault_waits = false; waits_on_protection = false };
           serve_locked()
        :: else -> unlock
        fi
     :: if
        :: atomic { request != 0 -> v = request; request = 0; if :: old_reply = v :: old_reply != 0 fi }
        :: atomic { surprises > 0 && old_reply != 0 -> surprises--; v = old_reply }
        fi;
        pass_or_lock();
        if :: state == loading && version == v -> claim() :: else fi;
        leave()
     fi;
     run_errands();
     d_step { won = 0; held = 0; protection = 0; served = 0; delivering = 0; outdated = 0; lifting = 0; seen = 0; v = 0 }
  od
}

/* Eviction never closes the gate. Orders are carried out while the lock is free. */
active proctype eviction() {
  bool won;
  mtype seen;
end:
  do
  :: atomic { !locked && !discarding && (state == clean || state == dirty) -> locked = true; seen = state };
#ifdef BUG_VICTIM_TAKEN_WITHOUT_SWAP
     atomic { state = (seen == clean -> dropping : moving); won = true };
#else
     change(seen, (seen == clean -> dropping : moving));
#endif
     if
     :: won ->
       atomic { resident_bit = false; unlock };
       mapped = false;
       lock;
       if :: seen == dirty -> version = contents :: else fi;
       atomic { assert(!resident_bit); state = absent }
     :: else
     fi;
     atomic { won = false; seen = 0; unlock; wake_after_calls() }
  :: fault_waits -> break /* Or its next wake-up would hide a lost one. */
  od
}

/* Another thread's munmap, and Calls::discard. */
active proctype discard() {
end:
  atomic { surprises > 0 -> surprises--; hold = true };
  do
  :: lock;
     closed = true;
#ifndef BUG_GATE_NOT_DRAINED
     inside == 0;
#endif
     discarding = true;
     if
     :: in_call_or_order -> unlock; !in_call_or_order
     :: else -> break
     fi
  od;
  atomic { if :: awaited -> wake :: else fi; version = 0; resident_bit = false; state = absent; awaited = false };
  unlock;
  atomic { mapped = false; latest = 0 };
  lock;
  closed = true;
#ifndef BUG_GATE_NOT_DRAINED
  inside == 0;
#endif
  atomic { discarding = false; unlock; wake_after_calls() };
  atomic { assert(!mapped); hold = false; if :: hold_awaited -> wake :: else fi }
}

active proctype thread() {
  bool write;
  do
  :: atomic {
       !asleep;
       if :: write = false :: last_write < 2 -> write = true fi;
       if
       :: mapped && (writable || !write) ->
         assert(contents == latest);
         if :: write -> last_write++; latest = last_write; contents = latest :: else fi
       :: else -> asleep = true; reported = true; reported_protection = mapped
       fi;
       write = false
     }
  od
}
