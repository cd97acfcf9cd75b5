// The service that graph_service.h describes, with a thread for each connection.
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

public class GraphService {
  record Post(String text) {}

  static class Vertex {
    final String name;
    Post post;
    Vertex[] edges;

    Vertex(String name) {
      this.name = name;
    }
  }

  static final Map<Integer, Vertex> vertices = new ConcurrentHashMap<>();

  static Vertex find(String id) {
    return vertices.get(Integer.valueOf(id));
  }

  static String walk(Vertex start, int from, int fan, int next) {
    StringBuilder found = new StringBuilder(start.post.text());
    for (int i = from; i < from + fan; i++) {
      Vertex neighbour = start.edges[i];
      found.append(' ').append(neighbour.name);
      for (int j = 0; j < next && j < neighbour.edges.length; j++) {
        found.append(' ').append(neighbour.edges[j].name);
      }
    }
    return found.append('\n').toString();
  }

  static String answer(String[] words) {
    switch (words[0]) {
      case "walk" -> {
        return walk(find(words[1]), Integer.parseInt(words[2]), Integer.parseInt(words[3]),
                    Integer.parseInt(words[4]));
      }
      case "collect" -> {
        System.gc();
        return vertices.size() + "\n";
      }
      case "add" -> vertices.put(Integer.valueOf(words[1]), new Vertex(words[2]));
      case "post" -> find(words[1]).post = new Post(words[2]);
      case "link" -> {
        Vertex[] edges = new Vertex[words.length - 2];
        for (int i = 0; i < edges.length; i++) edges[i] = find(words[i + 2]);
        find(words[1]).edges = edges;
      }
    }
    return "";
  }

  static void serve(SocketChannel connection) {
    try (connection) {
      BufferedReader lines = new BufferedReader(Channels.newReader(connection, StandardCharsets.US_ASCII));
      for (String line; (line = lines.readLine()) != null; ) {
        ByteBuffer reply = ByteBuffer.wrap(answer(line.split(" ")).getBytes(StandardCharsets.US_ASCII));
        while (reply.hasRemaining()) connection.write(reply);
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  public static void main(String[] arguments) throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    listener.bind(UnixDomainSocketAddress.of(arguments[0]));
    while (true) {
      SocketChannel connection = listener.accept();
      new Thread(() -> serve(connection)).start();
    }
  }
}
