import java.net.URI;
import java.net.http.*;

/** Repeat.java URL TIMES does what repeat.mjs does. */
class Repeat {
  static final HttpClient client = HttpClient.newHttpClient();

  static boolean isLost(String url, int n) throws Exception {
    long began = System.nanoTime();
    var request = HttpRequest.newBuilder(URI.create(url))
        .header("Authorization", "Bearer " + System.getenv("BRACKET_TOKEN"))
        .POST(HttpRequest.BodyPublishers.ofString("""
            {"query": "count(oil > %d)", "accuracy": 5, "deadline_ms": 200}""".formatted(n % 20)))
        .build();
    String reply = client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    return !reply.matches("(?s).*\"low\":-?\\d.*") || System.nanoTime() - began > 200_000_000;
  }

  public static void main(String[] args) throws Exception {
    isLost(args[0], 0); // which loads the library
    System.out.println("ready");
    int lost = 0;
    for (int n = 0; n < Integer.parseInt(args[1]); n++) {
      lost += isLost(args[0], n) ? 1 : 0;
      Thread.sleep(10);
    }
    System.out.println(lost);
  }
}
