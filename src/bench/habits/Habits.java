// The program that habits.h describes.
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.Scanner;

public class Habits {
  static final int PAGE = 4096, TABLE = 256 << 20;
  static final byte[] data = new byte[16 << 20];
  static byte[] emptyTable;
  static Random dice;
  static long sum;

  static int drawSize(int least, int doublings) {
    return least << Math.min(Integer.numberOfTrailingZeros(dice.nextInt()), doublings);
  }

  static byte[] written(int size) {
    byte[] bytes = new byte[size];
    for (int at = 0, value = dice.nextInt(); at < size; at += PAGE) bytes[at] = (byte) value++;
    return bytes;
  }

  static void read(byte[] bytes) {
    for (int at = 0; at < bytes.length; at += PAGE) sum += bytes[at] & 0xff;
  }

  static void readData() {
    sum += data[dice.nextInt(data.length)];
  }

  static void useBuffer() {
    read(written(drawSize(64 << 10, 10)));
  }

  static void makeWave() {
    byte[][] objects = new byte[100_000][];
    Arrays.setAll(objects, i -> written(drawSize(64, 6)));
    for (byte[] object : objects) read(object);
  }

  static void writeSparsely() {
    byte[] table = new byte[TABLE];
    int[] places = dice.ints(2000, 0, TABLE).toArray();
    for (int place : places) {
      table[place] = (byte) place;
      for (int i = 0; i < 20; i++) readData();
    }
    for (int place : places) sum += table[place] & 0xff;
  }

  static void readUnwritten() {
    if (emptyTable == null) emptyTable = new byte[TABLE];
    for (int i = 0; i < 1000; i++) {
      sum += emptyTable[dice.nextInt(TABLE)];
      readData();
    }
  }

  static void growColumns() {
    ByteArrayOutputStream[] columns = new ByteArrayOutputStream[12];
    Arrays.setAll(columns, i -> new ByteArrayOutputStream());
    byte[] rows = written(64 << 10);
    for (int i = 0; i < 64; i++) {
      for (ByteArrayOutputStream column : columns) column.writeBytes(rows);
    }
    for (ByteArrayOutputStream column : columns) read(column.toByteArray());
  }

  public static void main(String[] arguments) {
    Map<String, Runnable> habits =
        Map.of("buffers", Habits::useBuffer, "waves", Habits::makeWave, "sparse", Habits::writeSparsely,
               "unwritten", Habits::readUnwritten, "grow", Habits::growColumns);
    Arrays.fill(data, (byte) 1);
    for (Scanner words = new Scanner(System.in); words.hasNext(); ) {
      Runnable step = habits.get(words.next());
      long steps = words.nextLong();
      dice = new Random(words.nextLong());
      sum = 0;
      long start = System.nanoTime();
      for (long i = 0; i < steps; i++) step.run();
      long took = System.nanoTime() - start;
      System.out.println(sum + " " + took);
    }
  }
}
