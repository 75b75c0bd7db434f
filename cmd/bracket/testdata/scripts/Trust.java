import java.io.FileInputStream;
import java.security.cert.CertificateFactory;

/** Trust.java FILE prints how many authorities the file has, read as most libraries read it. */
class Trust {
  public static void main(String[] args) throws Exception {
    System.out.println(CertificateFactory.getInstance("X.509").generateCertificates(new FileInputStream(args[0])).size());
  }
}
