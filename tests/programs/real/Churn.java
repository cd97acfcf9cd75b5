import java.util.HashMap;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Keeps half of a heap of MIB alive in hash maps, and replaces records while collections run. */
public class Churn {
  static final int THREADS = 2;
  static final int RECORD_LONGS = 500;

  static long churn(int thread, int keys) {
    var random = new SplittableRandom(thread);
    var records = new HashMap<Integer, long[]>();
    long digest = 0;
    for (int step = 0; step < 2 * keys; step++) {
      var record = new long[RECORD_LONGS];
      for (int i = 0; i < RECORD_LONGS; i++) record[i] = random.nextLong();
      var old = records.put(step < keys ? step : random.nextInt(keys), record);
      if (old != null) for (long value : old) digest = 31 * digest + value;
      if (thread == 0 && step == 3 * keys / 2) System.gc();
    }
    return digest;
  }

  public static void main(String[] arguments) {
    int keys = (int) ((Long.parseLong(arguments[0]) << 20) / 2 / THREADS / (8 * RECORD_LONGS));
    IntStream.range(0, THREADS).parallel().mapToLong(thread -> churn(thread, keys))
        .forEachOrdered(System.out::println);
  }
}
