package org.hollowmere.lab;
import java.io.*; import java.util.*; import java.nio.file.*; import java.util.concurrent.*; import org.hollowmere.core.time.K;
public class Batch { public static void main(String[] a) throws Exception {
 PrintStream real=System.out; var ps=new PrintStream(new OutputStream(){ PrintStream o(){var r=K.R.get(); return r==null?real:r.out;} public void write(int b){o().write(b);} public void write(byte[] b,int i,int n){o().write(b,i,n);} },true);
 System.setOut(ps); System.setErr(ps); org.hollowmere.text.UserLocale.confine();
 try(var ex=Executors.newFixedThreadPool(Integer.getInteger("par",4))){ for(String l:Files.readAllLines(Path.of(a[0]))) ex.submit(()->{ String[] p=l.split(";"); var r=new K.Run(); r.out=new PrintStream(p[0]);
  for(String s:p[1].trim().split(" ")) if(!s.isEmpty()) r.sw.put(s.split("=")[0],Integer.valueOf(s.split("=")[1])); K.R.set(r); Lab.commandLine().execute(p[2].trim().split(" +")); r.out.close(); return 0;}); }
 System.exit(0);}}