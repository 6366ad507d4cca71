# Bundles for Windows, macOS and ARM

2027-01-08. Most sources do not use Linux. Nothing here has run on real Windows, and nothing at all on macOS: no JDK for it was to be had.

## What differs

`OperatingSystem` has it all, but for the owner of a socket, which only Linux is asked for.

| | Unix | Windows |
| --- | --- | --- |
| private files | mode 600 | a list that names only the user, which a folder's files inherit |
| syncing | any descriptor | a file must be open for writing. Java cannot open a folder, so that is `FlushFileBuffers` |
| a second hard link, which forbids overwriting | `nlink` | `GetFileInformationByHandle` |
| mending a database | renamed over the open file | that is refused, so it is copied in, as on a disk without links |
| the page's secret address | others can read a browser's arguments. Linux also checks who connects; macOS opens no browser | others cannot read them, so a browser is opened |
| the daemon's socket | | refused: only `tip`, `desk` and `newsroom` run. Wine 8 has no Unix sockets, so nothing could have been tested |

## The launcher on Windows

| option | |
| --- | --- |
| a batch file | `cmd` would read a message's `&` and `%` as its own |
| a launcher of our own, in C | a second language and a cross-compiler |
| jpackage | makes nothing for another system |
| **jpackage's launcher, copied out of the Windows JDK's module** | chosen. It reads a text file, so three copies are the three programs |

It has a console. Without one, a source who closed the tab could not see that the program still ran, with their phrase in it.

The JVM reads its arguments in the system's code page, and silently replaces what that lacks. So they are read again with `GetCommandLineW`.
That first broke the double click, whose arguments come from the launcher's file and are on no command line.

## Size

The zip has 73 MB, against 41 in the first trial, before files were cleaned in Java. Fonts, PDFBox and `java.desktop` have come since. 11 MB of it is SQLite for other systems, which could go.
