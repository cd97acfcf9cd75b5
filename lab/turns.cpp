// Scratch. turns "VARIANT VARIANT.." COMMAND..: the variants take turns within one run of bench full-host, and
// queries are joined with the kernel's record of context switches.
#include <linux/perf_event.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <bits/stdc++.h>
#include "../src/base/lab.h"
using namespace std; using I = int64_t; namespace fs = filesystem;
struct Switch { I t; int from, to; bool pre; };
vector<vector<Switch>> line(256); vector<int> cpus, host; perf_event_mmap_page* ring[256];
constexpr size_t kRing = 4 << 20;
void drain(bool keep) {
  for (int c : host) { auto* r = ring[c]; char* d = (char*)r + 4096; uint64_t h = __atomic_load_n(&r->data_head, __ATOMIC_ACQUIRE), t = r->data_tail;
    while (keep && t < h) { struct { perf_event_header h; int npid, ntid, pid, tid; I time; } e; for (size_t i = 0; i < 32; i += 8) memcpy((char*)&e + i, d + (t + i) % kRing, 8); t += e.h.size;
      if (e.h.type != PERF_RECORD_SWITCH_CPU_WIDE) continue;
      if (e.h.misc & PERF_RECORD_MISC_SWITCH_OUT) line[c].push_back({e.time, e.tid, e.ntid, bool(e.h.misc & PERF_RECORD_MISC_SWITCH_OUT_PREEMPT)});
      else if (line[c].empty() || line[c].back().to != e.tid) line[c].push_back({e.time, e.ntid, e.tid, false}); }
    r->data_tail = h; }
}
string slurp(string p) { ifstream f(p); string s; try { s.assign(istreambuf_iterator<char>(f), {}); } catch (...) {} return s; }
map<int, char> kind; map<int, char> living; map<int, int> pid_of;
void census(int pid) {  // Only our own descendants.
  if (pid == getpid()) living.clear();
  string base = "/proc/" + to_string(pid), cmd = slurp(base + "/cmdline"); error_code ec; replace(cmd.begin(), cmd.end(), '\0', ' ');
  for (auto& t : fs::directory_iterator(base + "/task", ec)) { int tid = stoi(t.path().filename()); if (kind.count(tid) && pid != getpid() && tid != pid) { living[tid] = kind[tid]; continue; } string n = slurp(t.path() / "comm"); auto is = [&](const char* s) { return n.rfind(s, 0) == 0; };
    bool graph = cmd.find("workload graph") != string::npos, scan = cmd.find("workload scan") != string::npos; char k = pid == getpid() ? (is("spin") ? 'I' : 'L') : 'X';
    if (is("farfence-evi") || is("farfence-ass") || is("farfence-ret")) k = graph ? 'E' : cmd.find("--writes=1") != string::npos ? 'G' : 'F'; else if (is("urgent\n")) k = 'P'; else if (is("bulk-service")) k = 'U'; else if (is("bulk") || is("urgent-")) k = 'B';
    else if (scan) k = 'J'; else if (graph) k = 'M'; else if (cmd.find("full-host") != string::npos && (sched_getscheduler(tid) == SCHED_FIFO)) k = 'R'; else if (cmd.find(" host") != string::npos && cmd.find("full-host") == string::npos && pid != getpid()) k = 'D';
    if (pid == getpid()) k = is("spin") ? 'I' : 'L';
    for (int i = 0; i < lab::shared->procs; ++i) if (lab::shared->proc[i].tid == tid) k = 'S';
    kind[tid] = living[tid] = k; pid_of[tid] = pid; istringstream ch(slurp(t.path() / "children")); for (int c; ch >> c;) census(c); }
}
map<int, string> names; map<string, double> strangers;
void name_strangers() { static size_t seen[256]; for (int c : host) for (; seen[c] < line[c].size(); ++seen[c]) if (int t = line[c][seen[c]].to; t && !kind.count(t) && !names.count(t)) { string n = slurp("/proc/" + to_string(t) + "/comm"); names[t] = n.substr(0, n.find_first_of("/\n")); } }
char kind_of(int tid) { return tid == 0 ? 'I' : kind.count(tid) ? kind[tid] : 'K'; }
void confine(int tid, int a, int b) { cpu_set_t s; CPU_ZERO(&s); for (int i = a; i < b; ++i) CPU_SET(host[i], &s); sched_setaffinity(tid, sizeof s, &s); }
struct Attr { uint32_t size = 48, policy; uint64_t flags; int32_t nice; uint32_t prio; uint64_t rt, dl, per; }; map<int, Attr> saved; map<int, string> groups;
Attr get(int tid) { Attr a{}; syscall(SYS_sched_getattr, tid, &a, 48, 0); saved.emplace(tid, a); return a; }
void put(int tid, Attr a) { syscall(SYS_sched_setattr, tid, &a, 0); }
int own_core; atomic<int> kick; set<int> confined;
#include "variants.h"
double qt(vector<double> v, double p) { if (v.empty()) return 0; sort(v.begin(), v.end()); return v[size_t(p * (v.size() - 1))] / 1e3; }
I stolen0; I stolen() { istringstream s(slurp("/proc/stat")); string w; for (int i = 0; i < 9; ++i) s >> w; return stol(w); }
int main(int, char** argv) {
  vector<string> variants; { istringstream s(argv[1]); for (string v; s >> v;) variants.push_back(v); }
  unlink("/dev/shm/taillab"); int fd = open("/dev/shm/taillab", O_RDWR | O_CREAT, 0666); (void)!ftruncate(fd, sizeof(lab::Shared)); lab::attach(); auto* sh = lab::shared;
  cpu_set_t all; sched_getaffinity(0, sizeof all, &all); for (int c = 0; c < 256; ++c) if (CPU_ISSET(c, &all)) cpus.push_back(c);
  own_core = cpus.back(); cpus.pop_back(); CPU_CLR(own_core, &all); sched_setaffinity(0, sizeof all, &all);
  host.assign(cpus.begin(), cpus.end() - (getenv("BORDER") ? atoi(getenv("BORDER")) : cpus.size() / 4)); prctl(PR_SET_CHILD_SUBREAPER, 1);
  int child = fork(); if (!child) { int o = open("/tmp/taillab.json", O_WRONLY | O_CREAT | O_TRUNC, 0644), e = open("/tmp/taillab.err", O_WRONLY | O_CREAT | O_TRUNC, 0644); dup2(o, 1); dup2(e, 2); execvp(argv[2], argv + 2); _exit(127); }
  for (int c : host) { perf_event_attr e{}; e.type = PERF_TYPE_SOFTWARE; e.size = sizeof e; e.config = PERF_COUNT_SW_DUMMY; e.sample_type = PERF_SAMPLE_TID | PERF_SAMPLE_TIME; e.context_switch = e.sample_id_all = e.watermark = e.use_clockid = 1; e.clockid = CLOCK_MONOTONIC; e.wakeup_watermark = ~0u;
    ring[c] = (perf_event_mmap_page*)mmap(0, kRing + 4096, 3, MAP_SHARED, syscall(SYS_perf_event_open, &e, -1, c, -1, 0), 0); if (ring[c] == MAP_FAILED) return perror("ring"), 1; }
  start_helpers(); { cpu_set_t s; CPU_ZERO(&s); for (size_t i = host.size(); i < cpus.size(); ++i) CPU_SET(cpus[i], &s); sched_setaffinity(0, sizeof s, &s); }
  struct Turn { int phase, v; I a, b, scanned; }; vector<Turn> turns; int last = 0, n = 0, status = 0; I t0 = lab::now(), first = 0; int turn_ms = getenv("TURN") ? atoi(getenv("TURN")) : 120;
  while (waitpid(child, &status, WNOHANG) == 0) { if (getenv("ALWAYS")) { static I seen; sh->phase = sh->scanned != seen ? 's' : 0; seen = sh->scanned; } int phase = sh->phase;
    if (phase != last) { apply(""); living.clear(); if (phase) census(getpid()); last = phase; drain(false); if (phase && phase != 'n' && !first) first = lab::now(), stolen0 = stolen(); }
    if (!phase) { usleep(5000); continue; }
    int v = phase == 'n' ? 0 : n++ % variants.size(); variant_now = v; if (phase != 'n') census(getpid()), apply(variants[v]); usleep(20000); I a = lab::now(), s = sh->scanned; usleep(turn_ms * 1000 - 20000);
    I e = sh->scanned; if (getenv("ALWAYS")) usleep(3000); if (getenv("ALWAYS") && (sh->scanned == e || n <= (int)variants.size())) continue;
    if (sh->phase == phase) turns.push_back({phase, v, a, lab::now(), sh->scanned - s}); drain(true); name_strangers(); }
  printf("rc %d stolen %.2f, filled %.0fs, all %.0fs ", status, (stolen() - stolen0) * 1e7 / (lab::now() - first), (first - t0) / 1e9, (lab::now() - t0) / 1e9); if (status) (void)!system("tail -c 400 /tmp/taillab.err");
  for (int c : host) for (size_t i = 0; i + 1 < line[c].size(); ++i) if (kind_of(line[c][i].to) == 'K') strangers[names[line[c][i].to]] += min<I>(line[c][i + 1].t - line[c][i].t, 5e6) / 1e9;
  for (auto& [n, s] : strangers) if (s > .15) printf("%s=%.1f ", n.c_str(), s);
  for (int v = 0; v < (int)variants.size(); ++v) if (rescues[v]) printf("r%d:%d ", v, rescues[v]); puts("");
  struct Ev { I t; int cpu; bool in, pre; }; map<int, vector<Ev>> evs;
  for (int c : host) for (auto& s : line[c]) { if (kind_of(s.from) == 'S') evs[s.from].push_back({s.t, c, false, s.pre}); if (kind_of(s.to) == 'S') evs[s.to].push_back({s.t + 1, c, true, false}); }
  for (auto& [_, e] : evs) sort(e.begin(), e.end(), [](auto& a, auto& b) { return a.t < b.t; });
  auto occupy = [&](int c, I a, I b, auto add) { auto& l = line[c]; auto it = upper_bound(l.begin(), l.end(), a, [](I t, auto& s) { return t < s.t; }); if (it == l.begin()) return; for (--it; it != l.end() && it->t < b; ++it) add(kind_of(it->to), min(b, it + 1 == l.end() ? b : it[1].t) - max(a, it->t)); };
  string detail = getenv("DETAIL") ? getenv("DETAIL") : "0";
  for (int phase : string("nask")) for (int v = 0; v < (int)variants.size(); ++v) {
    vector<Turn> ts; double secs = 0, scanned = 0; for (auto& t : turns) if (t.phase == phase && t.v == v) ts.push_back(t), secs += (t.b - t.a) / 1e9, scanned += t.scanned; if (ts.empty()) continue;
    struct Q { double took; map<string, double> part; double off, idle; }; vector<Q> qs; vector<double> all, clean, miss, wp; vector<lab::Access> ms;
    for (int p = 0; p < sh->procs; ++p) { auto& P = sh->proc[p]; auto& E = evs[P.tid];
      for (int i = 0; i < P.queries; ++i) { auto& q = P.query[i]; if (none_of(ts.begin(), ts.end(), [&](auto& t) { return q.arrival >= t.a && q.arrival < t.b; })) continue;
        Q r{double(q.end - q.arrival), {}, 0, 0}; double lost = 0; vector<pair<I, I>> offs; auto it = lower_bound(E.begin(), E.end(), q.arrival, [](auto& e, I t) { return e.t < t; }); if (it != E.begin()) --it;
        for (; it != E.end() && it + 1 != E.end() && it->t < q.end; ++it) { if (it->in || !it[1].in) continue; I a = max(it->t, q.arrival), b = min(it[1].t, q.end); if (b <= a) continue; offs.push_back({a, b}); r.off += b - a;
          bool wake = !it->pre && (it->t <= q.arrival); if (!it->pre && !wake) { r.part["slept"] += b - a; lost += b - a; continue; }
          occupy(it->pre ? it->cpu : it[1].cpu, a, b, [&](char k, I d) { r.part[string(wake ? "w" : "p") + k] += d; if (k != 'I') lost += d; });
          if (b - a > 60000) for (int c : host) occupy(c, a, b, [&](char k, I d) { if (k == 'I') r.idle += d; }); }
        auto on = [&](I a, I b) { I d = b - a; for (auto [x, y] : offs) d -= max<I>(0, min(b, y) - max(a, x)); return d; }; double rest = on(q.start, q.end); r.part["late"] = on(q.arrival, q.start);
        for (int j = q.first; j < q.first + q.count; ++j) { auto& a = P.access[j]; bool w = !a.miss && a.at[lab::kNoticed] >= 0; if (!a.miss && !w) continue; double d = on(a.start, a.start + a.took); rest -= d; r.part[w ? "wp" : "miss"] += d; r.part[w ? "#w" : "#m"] += 1000; (w ? wp : miss).push_back(a.took); if (!w && *min_element(a.at, a.at + 7) >= 0) ms.push_back(a); }
        r.part["own"] = rest; all.push_back(r.took); clean.push_back(r.took - r.off); qs.push_back(move(r)); } }
    sort(qs.begin(), qs.end(), [](auto& a, auto& b) { return a.took < b.took; }); map<string, double> band; double off = 0, idle = 0; size_t a = qs.size() * .985, b = qs.size() * .995;
    for (size_t i = a; i < b; ++i) { for (auto& [k, d] : qs[i].part) band[k] += d / (b - a) / 1e3; off += qs[i].off; idle += qs[i].idle; }
    map<char, double> use; for (auto& t : ts) for (int c : host) occupy(c, t.a, t.b, [&](char k, I d) { use[k] += d / 1e9 / secs; });
    printf("%c %s q%.0f/%.0f on%.0f", phase, variants[v].c_str(), qt(all, .5), qt(all, .99), qt(clean, .99)); if (phase != 'n') printf(" m%.0f/%.0f/%.0f w%.0f", qt(miss, .5), qt(miss, .7), qt(miss, .99), qt(wp, .5)); if (scanned) printf(" G%.3f", scanned / secs / 262144); printf(" I%.1f|", use['I']);
    bool full = detail.find(char('0' + v)) != string::npos;
    for (auto& [k, d] : band) if (k[0] == '#' ? full : (full || k[0] == 'p' || (k[0] == 'w' && k != "wp") || k == "slept") && d > qt(all, .99) / 40) printf(k[0] == '#' ? "%s%.1f " : "%s%.0f ", k.c_str(), d); if (full) printf("idle%.1f", idle / max(off, 1.)); puts("");
    if (!full || phase == 'n' || ms.empty()) continue;
    printf(" use "); for (auto [k, d] : use) if (d > .1 && k != 'I') printf("%c%.1f ", k, d); printf("m/q%.2f w/q%.2f", 1. * miss.size() / all.size(), 1. * wp.size() / all.size());
    { vector<I> at; for (auto& m : ms) at.push_back(m.start + m.at[lab::kSending]); sort(at.begin(), at.end()); int near = 0; for (size_t i = 1; i < at.size(); ++i) near += at[i] - at[i - 1] < 3000; printf(" near%.0f%%", 100. * near / at.size()); }
    sort(ms.begin(), ms.end(), [](auto& a, auto& b) { return a.took < b.took; });
    for (auto [x, y] : {pair{.4, .6}, {.8, .95}}) { double s[10] = {}; size_t a = ms.size() * x, b = ms.size() * y; for (size_t i = a; i < b; ++i) { int before = 0; for (int k = 0; k < 7; ++k) s[k] += ms[i].at[k] - before, before = ms[i].at[k]; s[7] += ms[i].took - before; s[8] += ms[i].link; s[9] += ms[i].queued; }
      printf(" ["); for (int k = 0; k < 10; ++k) printf(k == 8 ? "L%.1f " : "%.1f ", s[k] / (b - a) / 1e3); printf("]"); } puts("");
  }
  unlink("/dev/shm/taillab"); fflush(stdout); _exit(0);
}
