import java.util.ArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * A graph of MIB on the heap, and skewed two-hop queries that make garbage, RATE a second for SECONDS after as long a
 * warm-up. Prints their p99 from the scheduled arrival. Every list that is read is checked.
 */
public class GraphService {
  static final int DEGREE = 60;
  static final int FAN_OUT = 16;
  static final double HEAD = 1.0 / 118; // Half of all accesses go to this share of the vertices.

  static int draw(SplittableRandom random, int vertices) {
    double above = random.nextDouble();
    return (int) (vertices * HEAD * above / (1 + HEAD - above));
  }

  static int[] edgesOf(long seed, int vertex, int vertices) {
    var random = new SplittableRandom(seed + vertex);
    var edges = new int[DEGREE];
    Arrays.setAll(edges, i -> draw(random, vertices));
    return edges;
  }

  static ArrayList<Integer> read(int[][] graph, long seed, int vertex) {
    if (!Arrays.equals(graph[vertex], edgesOf(seed, vertex, graph.length))) throw new AssertionError("wrong edges");
    var found = new ArrayList<Integer>();
    for (int neighbour : graph[vertex]) found.add(neighbour);
    return found;
  }

  public static void main(String[] arguments) {
    var graph = new int[(int) ((Long.parseLong(arguments[0]) << 20) / (4 * DEGREE + 20))][];
    int rate = Integer.parseInt(arguments[1]);
    var times = new long[2 * rate * Integer.parseInt(arguments[2])];
    var random = new SplittableRandom();
    long seed = random.nextLong();
    Arrays.setAll(graph, vertex -> edgesOf(seed, vertex, graph.length));

    long arrival = 0;
    for (int query = 0; query < times.length; query++) {
      if (query % (times.length / 2) == 0) arrival = System.nanoTime();
      arrival += (long) (random.nextExponential() * 1e9 / rate);
      while (System.nanoTime() < arrival) LockSupport.parkNanos(arrival - System.nanoTime());
      var answer = read(graph, seed, draw(random, graph.length));
      for (int i = 0; i < FAN_OUT; i++) answer.addAll(read(graph, seed, answer.get(i)));
      times[query] = System.nanoTime() - arrival;
    }
    var measured = Arrays.stream(times, times.length / 2, times.length).sorted().toArray();
    System.out.printf("query p50 %.2f ms, p99 %.2f ms%n", measured[measured.length / 2] / 1e6,
        measured[measured.length * 99 / 100] / 1e6);
  }
}
