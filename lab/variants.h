// A variant is words joined by '+': a letter and a number.
atomic<int> spin, rescue_after, move_after, look_after, lease_us, rescuing; int rescues[32], variant_now;
struct Lender { atomic<int> tid; } lenders[4];
// Lends its real-time priority for a moment, by waiting for a lock that names the thread as its owner.
void lend(Lender& me) {
  confine(0, 0, host.size()); sched_param p{1}; sched_setscheduler(0, SCHED_FIFO, &p); auto* word = (uint32_t*)mmap(0, 4096, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (;;) { syscall(SYS_futex, &me.tid, FUTEX_WAIT_PRIVATE, 0, 0); if (!me.tid) continue; *word = me.tid; I t = lab::now() + lease_us * 1000; timespec ts{t / 1000000000, t % 1000000000};
    syscall(SYS_futex, word, 13, 0, &ts); me.tid = 0; }
}
void watch() {
  { cpu_set_t s; CPU_ZERO(&s); CPU_SET(own_core, &s); sched_setaffinity(0, sizeof s, &s); }
  struct T { int cpu = 0, fd = -1; I out = 0, next = 0; bool pre = false, runs = false; I at = 0; };
  for (;;) { rescuing.wait(0); unordered_map<int, T> ts; uint64_t tail[256]; int on[256] = {}; I since[256] = {};
    for (int i = 0; i < lab::shared->procs; ++i) if (int t = lab::shared->proc[i].tid; kill(lab::shared->proc[i].pid, 0) == 0) ts[t].fd = open(("/proc/" + to_string(t) + "/task/" + to_string(t) + "/stat").c_str(), O_RDONLY);
    for (int c : host) tail[c] = ring[c]->data_head;
    while (rescuing) {
      for (int c : host) { char* d = (char*)ring[c] + 4096; for (uint64_t h = __atomic_load_n(&ring[c]->data_head, __ATOMIC_ACQUIRE), &t = tail[c]; t < h;) { struct { perf_event_header h; int npid, ntid, pid, tid; I time; } e; for (size_t i = 0; i < 32; i += 8) memcpy((char*)&e + i, d + (t + i) % kRing, 8); t += e.h.size;
          if (e.h.type != PERF_RECORD_SWITCH_CPU_WIDE) continue; bool out = e.h.misc & PERF_RECORD_MISC_SWITCH_OUT; on[c] = out ? e.ntid : e.tid; since[c] = e.time;
          if (auto it = ts.find(e.tid); it != ts.end() && e.time >= it->second.at) { T& x = it->second; x.at = x.out = e.time; x.cpu = c; x.runs = !out; x.pre = out && (e.h.misc & PERF_RECORD_MISC_SWITCH_OUT_PREEMPT); x.next = 0; } } }
      I now = lab::now(); int after = max(rescue_after, move_after);
      for (auto& [tid, x] : ts) { if (x.runs || now < x.next || !x.at) continue;
        if (x.pre ? now - x.out < after * 1000 : !look_after || !on[x.cpu] || now - since[x.cpu] < look_after * 1000) continue;
        if (!x.pre) { char b[128]; x.next = now + look_after * 1000; int n = pread(x.fd, b, 127, 0); char* s = n > 0 ? (char*)memchr(b, ')', n) : 0; if (!s || s[2] != 'R') continue; x.pre = true; x.out = now - after * 1000; x.next = now + 40000; break; }
        x.next = now + 300000; ++rescues[variant_now];
        if (move_after) { int best = -1; for (int i = 0; i < (int)host.size(); ++i) if (!on[host[i]] && (best < 0 || since[host[i]] > since[host[best]])) best = i; if (best >= 0) { on[host[best]] = tid; confine(tid, best, best + 1); confine(tid, 0, host.size()); } }
        else for (Lender& l : lenders) if (!l.tid) { l.tid = tid; syscall(SYS_futex, &l.tid, FUTEX_WAKE_PRIVATE, 1); break; }
        break; } }
    for (auto& [_, x] : ts) close(x.fd); }
}
void start_helpers() {
  for (Lender& l : lenders) thread(lend, ref(l)).detach();
  thread(watch).detach();
  for (int i = 0; i < (int)host.size(); ++i) thread([i] { prctl(PR_SET_NAME, "spin"); confine(0, i, i + 1); sched_param p{}; sched_setscheduler(0, SCHED_IDLE, &p); for (;;) { spin.wait(0); if (i >= spin) { usleep(10000); continue; } for (int j = 0; j < 400; ++j) __builtin_ia32_pause(); sched_yield(); } }).detach();
  for (int i = 0; i < (int)host.size(); ++i) thread([i] { confine(0, i, i + 1); prctl(PR_SET_TIMERSLACK, 1); for (;;) { kick.wait(0); usleep(kick); } }).detach();
}
void apply(const string& variant) {
  int H = host.size(); for (auto& [tid, a] : saved) put(tid, a); saved.clear(); if (!confined.empty()) for (auto [tid, k] : living) if (strchr("SPUBEFGJD", k)) confine(tid, 0, H); confined.clear();
  for (auto& [pid, _] : groups) ofstream("/proc/" + to_string(pid) + "/autogroup") << 0; groups.clear();
  int knobs[32] = {}, kicks = 0, spins = 0, r = 0, m = 0, look = 0, lease = 200; istringstream s(variant);
  auto each = [&](string ks, auto f) { for (auto [tid, k] : living) if (ks.find(k) != string::npos) f(tid); };
  auto pin = [&](string ks, int a, int b) { each(ks, [&](int t) { confine(t, a, b); confined.insert(t); }); };
  auto fifo = [&](string ks, int p) { each(ks, [&](int t) { Attr a = get(t); a.policy = SCHED_FIFO; a.prio = p; a.rt = 0; put(t, a); }); };
  auto policy = [&](string ks, int p) { each(ks, [&](int t) { Attr a = get(t); a.policy = p; put(t, a); }); };
  auto slice = [&](string ks, int us) { each(ks, [&](int t) { Attr a = get(t); a.rt = us * 1000; put(t, a); }); };
  auto group = [&](string ks, int n) { each(ks, [&](int t) { if (groups.emplace(pid_of[t], "").second) ofstream("/proc/" + to_string(pid_of[t]) + "/autogroup") << n; }); };
  for (string w; getline(s, w, '+');) { int n = atoi(w.c_str() + 1), i = 0;
    switch (w[0]) {
      case 'f': fifo("S", 1); fifo("P", 2); break;
      case 'g': fifo("S", 1); break;
      case 'p': pin("P", H - H * n / 24, H); pin("SUBEFGJD", 0, H - H * n / 24); break;
      case 'w': spins = H * n / 24; break;
      case 'r': r = n; break;
      case 'm': m = n; break;
      case 'v': look = n; break;
      case 'l': lease = n; break;
      case 'e': pin("UBEFG", H - H * n / 24, H); break;
      case 'u': each("U", [&](int t) { Attr a = get(t); a.rt = 3000000; a.nice = 0; put(t, a); }); break;
      case 'h': pin("BFG", H - n, H); break;
      case 'i': pin("FG", H - n, H); break;
      case 'x': pin("EUFG", H - n, H); break;
      case 'P': fifo("P", 2); break;
      case 'a': pin("PUBEFGJD", H - H * n / 24, H); break;       // Others keep to n of 24 cores.
      case 'd': pin("PUBEFGD", H - H * n / 24, H); break;        // Only ours do.
      case 'A': pin("S", 0, H * n / 24); break;
      case 'o': each("S", [&](int t) { int c = i++ % (H * n / 24); confine(t, c, c + 1); confined.insert(t); }); break;
      case 'k': kicks = n; break;
      case 's': slice("S", n); break;
      case 'n': group("S", -n); break;
      case 'j': group("J", n); break;
      case 'b': policy("EFGJBU", SCHED_BATCH); break;
      case 'K': knobs[n] = w.find('=') != string::npos ? atoi(w.c_str() + w.find('=') + 1) : 1; break;
    } }
  for (int i = 0; i < 32; ++i) lab::shared->knob[i] = knobs[i];
  spin = spins; spin.notify_all(); rescue_after = r; move_after = m; look_after = look; lease_us = lease; rescuing = r || m; rescuing.notify_all();
  kick = kicks; kick.notify_all();
}
