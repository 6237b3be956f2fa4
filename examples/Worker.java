// Usage: java -cp JETCD Worker.java QUEUE http://127.0.0.1:23790
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.etcd.jetcd.*;
import io.etcd.jetcd.lease.LeaseKeepAliveResponse;
import io.etcd.jetcd.op.*;
import io.etcd.jetcd.options.*;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.LinkedBlockingQueue;

public class Worker {
  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> quit("failed " + error));
    Client etcd = Client.builder().endpoints(args[1]).build();
    long lease = etcd.getLeaseClient().grant(10).get(3, SECONDS).getID();
    etcd.getLeaseClient().keepAlive(lease, new StreamObserver<LeaseKeepAliveResponse>() {
      public void onNext(LeaseKeepAliveResponse renewal) {}
      public void onError(Throwable error) { quit("failed " + error); }
      public void onCompleted() { quit("lost the lease"); }
    });

    var lock = ByteSequence.from("/locks/" + args[0], UTF_8);
    var id = ByteSequence.from(Long.toString(lease), UTF_8);
    while (!etcd.getKVClient().txn().If(new Cmp(lock, Cmp.Op.EQUAL, CmpTarget.createRevision(0)))
        .Then(Op.put(lock, id, PutOption.builder().withLeaseId(lease).build()))
        .commit().get(3, SECONDS).isSucceeded()) {
      Thread.sleep(1000);
    }
    System.out.println("locked " + lock.toString(UTF_8));

    var prefix = ByteSequence.from("/jobs/" + args[0] + "/", UTF_8);
    var listed = etcd.getKVClient().get(prefix, GetOption.builder().isPrefix(true).build()).get(3, SECONDS);
    var jobs = new LinkedBlockingQueue<KeyValue>(listed.getKvs());
    var later = WatchOption.builder().isPrefix(true).withNoDelete(true).withRevision(listed.getHeader().getRevision() + 1);
    etcd.getWatchClient().watch(prefix, later.build(), Watch.listener(
        response -> response.getEvents().forEach(event -> jobs.add(event.getKeyValue())),
        (Throwable error) -> quit("failed " + error)));
    while (true) {
      KeyValue job = jobs.take();
      boolean swapped = etcd.getKVClient().txn()
          .If(new Cmp(job.getKey(), Cmp.Op.EQUAL, CmpTarget.modRevision(job.getModRevision())),
              new Cmp(lock, Cmp.Op.EQUAL, CmpTarget.value(id)))
          .Then(Op.delete(job.getKey(), DeleteOption.DEFAULT)).commit().get(3, SECONDS).isSucceeded();
      System.out.println((swapped ? "done " : "skipped ") + job.getKey().toString(UTF_8));
    }
  }

  static void quit(String why) {
    System.out.println(why);
    System.exit(1);
  }
}
